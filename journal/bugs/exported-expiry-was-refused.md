# An export with an expiry could not be imported

**Found by** an independent test of exports: the import said "is no job's name".

**Cause.** Two fixes met. An expiry's field had come to have a date for its step, and imports to refuse steps above 2^32.

**Fix.** An expiry's step may be any date.

**Test.** `a_renewed_expiry_is_exported_and_imported`.

**Cost.** None is known.
