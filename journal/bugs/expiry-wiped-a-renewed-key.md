# An expiry wiped a key that had been renewed

**Found by** an independent test of the guide's login code. A new code, and a value put after a plain clear, were wiped at the old date.

**Cause.** An expiry was a job named by key and date, which cleared whatever the key held. Nothing could move or cancel it.

**Fix.** A key has its own dates (`jobs/expiry`), which the executor reads for each clear. Reading them in the batch alone is not enough: a renewal can be
saved between that read and the batch's record, on another ledger. So a date has a fence in cluster time. A renewal is stamped at or below it or runs again,
and a batch reads at or above it. A request that comes too late saves the expiry itself, under the bucket's guard, and runs again.

**Turned down, by reasoning.** "The latest date always wins" never resets a busy rate limit, and cannot shorten a life. A conditional op in the lattice needs the date in every store row, cache and overlay.

**Tests.** `end_to_end/expiries.rs` and `jobs/src/expiry/tests.rs`. The simulation's check had required one clear for each field removed, which a renewal now breaks by design. It requires a date for each clear, and a clear when a key loses its last date.

**Cost.** In an app with jobs, each clear reads one more key and writes it. The first call of a rate limit's window waits for a snapshot, and may run three times. Neither was measured.
`$jobs` has a second kind of id. A plain clear cannot cancel an expiry that an earlier release set, though a renewal outlives it.
