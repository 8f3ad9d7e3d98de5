# An export with over 4,096 versions of a key could not be imported

**Found by** an independent test of export and import.

**How it showed.** The import refused the line.

**Cause.** An import's versions were told apart by the twelve bits that a stamp has for its ledger.

**Fix.** Each further 4,096 take a provisional time that is 2^43 microseconds later, and resolve to the same import. That gives 524,288, all before 2005 and so below any real stamp. A cluster whose own time is earlier allows fewer.

**Test.** `a_key_with_very_many_versions_is_imported…`.

**Cost.** None.
