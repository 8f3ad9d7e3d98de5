# Reads of one busy key held up every app, and filled the stores' memory

Independent tests under load found four forms.

| Load | What happened |
|---|---|
| One `get` in 9 s, of a map that takes 100,000 puts a second | Its three stores answered nobody for over a second |
| 20 reads a second of a whole map of 10,000 busy fields | All got 503, and a store took three times its memory |
| 200 merges a second of 5,000 busy feeds | The same, and another app's reads took seconds |
| Pages from the front of a busy queue, on busy cores | They fell ever further behind |

**Causes.** A key's first read in a generation went through all its unfolded changes, in one step of the serving thread. To hand a read to a worker copied them all, and the worker went through
them again and then threw its findings away. The queues of such copies were bounded only in number. That of large reads was also first come, first served, and dropped nothing that was cancelled or late.

A queue had two more. A page at a snapshot just before the last one looked through all the key's changes for a date, and gave up its gaps if there was one. And a worker could not use gaps that a later read had moved on.

**Fix.** [A busy key's log is shared](../sharing-a-busy-keys-log.md), and a read stops when its effort runs out. Each queue is fair, and bounded in bytes. A page gives up its gaps only if the key was emptied between the two times.

The ration of large answers was also first come, first served, so one function could have all of it. Each function now has a debt of its own, and one with none is always served.

**Tests.** `store/src/tests/busy_keys.rs`, and in `serving.rs` `a_flood_of_wide_reads…`, `large_reads_that_are_cancelled…` and `a_function_that_has_used_up_the_ration…`. The model's test of reads now also reads each excerpt late.

**Cost.** A read of a busy key takes three locks, nearly always uncontended. While a worker has a key's log, other reads of that key go to workers too. What reads keep now counts as history, so such a store folds sooner. No message or format changed.
