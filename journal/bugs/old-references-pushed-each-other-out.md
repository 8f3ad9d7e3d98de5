# A session's old references pushed each other out

**Found by** an independent reading of the read path. It was not seen on real processes.

**Cause.** An executor that held over 32 MiB of records above the frontier, as while a ledger is down, dropped the one with the lowest stamp. That was the one which it had just fetched for a session with two old references, so it never had both.

**Fix.** It drops the one that came first.

**Test.** `two_old_records_can_be_gathered…`.

**Cost.** Eight bytes for each record.
