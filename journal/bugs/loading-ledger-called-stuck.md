# A ledger that was loading was called stuck

**How it showed.** `/health/live` gave 503 ten seconds after a start, while the node read its log and receipts. A supervisor would have restarted it for ever.

**Cause.** A role counted as started from its first heartbeat. A ledger sends those to get its map, and loads only afterwards.

**Fix.** A role counts as started from its first heartbeat with a map.

**Test.** `a_ledger_is_not_stuck_while_it_loads`.

**Cost.** A ledger whose disk hangs during the load is not called stuck, as a store's was not. `/health/ready` says that it is starting.

**Found by** the independent reviews of b050f8b.
