# Queued calls' headers were not counted

**How it showed.** An app with no executor held 1 GB at a gateway, in calls with long keys and affinities, against a limit of 256 MiB.

**The cause.** Only arguments were counted.

**The fix.** The idempotency key and the affinity count too, as do all of a call's headers while it waits for a lease. `SECURITY.md` named a limit of 10,000 calls that did not exist, and now gives the true one.

**Tests.** `a_queued_calls_headers_count_against_its_apps_memory`.

**What it cost.** Nothing.

**Found by** the independent reviews of b050f8b.
