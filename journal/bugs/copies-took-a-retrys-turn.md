# In a flood of retries, calls waited 15 to 30 s

**Found by** [the eleventh independent check](../runs/promises-eleventh-check.md#the-failures), as its failures d, e and f.

**How it showed.** `hence-check run --seed 1 --rooms 32 --pause-ms 2 --only 'jump all wall clocks'`, on four cores. The fault keeps 1,920 replays of 8,192 old writes under way.

**Causes.** The records of four runs showed three.

1. Equal calls share one seniority, and whichever came next spent it. The client that had earned it started again, so it was a lottery: one waited 23 s where the median was under 1.
2. A client that is served at another gateway leaves its seniority behind. A later copy inherited up to 30 s of it, and went before every true retry.
3. With those mended, the wait was the number of clients over the rate at which retries were served. They had half of their function's turns, and its window stayed at its least, 8, while reads waited 3 s at most.

**Fix.**

1. A lane that sheds keeps its mutations' outcomes, and answers copies from them. A session's query has a seniority of its own. Other arguments under one key, a 503 and a 504 spend none.
2. A call that comes after a long pause is *lapsed*, and ranked only among such calls. That also lets a call with no key be remembered for 15 s, where it had started again after 3.
3. Retries of over 2 s get seven turns in eight, and may queue further on for a thirtieth of their wait.

**Tests.** `gateway/tests/gateway/seniority.rs`, `overdue_retries_take_all_but_a_few_turns`, and those in `refusals.rs`.

**Runs.** All were of debug builds, on four cores that compilers shared, so they differ in speed by a factor of two or more.

| Build | Longest wait | Calls over 15 s |
|---|--:|--:|
| Before | 23 s | 29 |
| With 1 | 19 s | 54 |
| With 1 and 2 | 19 s | 333 |
| With all, so starved that gateways lost their leases | 24 s | 619 |
| With all, repeated to measure its CPU, which was 3.1 cores | 7 s | 0 |
| 7bd50773, on a host whose load reached 370 | 17 s | 18 |

**What stays.** So the check still failed in two runs of three, and has not been run on cores of its own. No order helps if the cluster cannot serve each waiting client once in 15 s. Equal queries with no token still share one seniority.

**Cost.** A function that sheds takes up to 16 MiB for refusals, up from 12, and 8 MiB for outcomes. First attempts get one turn in sixteen while retries are overdue.

## Traced again

A release build failed that check in one run of two. Two more causes were found.

- The chief one was in the executors: [their limit on long requests never widened](limit-on-long-requests-never-widened.md).
- A 507 spent a write's seniority, so once disks had room again, a client that had waited 25 s started anew. No 5xx spends it now (`a_write_that_meets_full_disks…`).

With both fixes, a debug build passed that check and "fill all disks" in its one run on four cores. The longest wait while the clocks jumped was 7.0 s.

**What stays.** Equal queries with no token are still a lottery: nothing tells an old client's attempt from a new one's. With a debug build on four busy cores,
the faults that send 1,920 of those at a time had 18 failures of progress, with reads that waited up to 21 s. Two ways out were weighed, and not tried. To queue them all would run each of a client's hedges too.
To answer them all from one run would break the promise of a run for each, and give different clients the same random numbers.

**Tried.** A seniority for each affinity. But a client that merely sends one query often then passes for a retry, so a flood was no longer refused at once (`overload_is_refused_at_once…`). It was undone.

**A query's key.** The shipped client sends an `Idempotency-Key` with every call, and keeps it across retries. A query with no token now has its own seniority by that key (`a_querys_key_keeps…`).
Equal queries with neither are still a lottery, as nothing in them differs.

**Connections and addresses.** A query with neither now has its own seniority by its connection. A visitor's shared one is by address too, which matters behind HAProxy, as that gives each attempt a new key.
The tests are `an_equal_query_with_no_token_or_key_leaves…` and `a_visitors_query_leaves…`. What stays are callers with the app's key that share connections, as `hence-check`'s do. Nothing in their requests differs.

## Measured on a slower host

`hence-check run --seed 1 --rooms 32 --pause-ms 2 --only 'gateways frozen,jump all wall clocks'` ran once, with an optimised build on four cores of a busy host. It kept every promise but progress: 2,139 of 61,459 calls waited over 15 s, and the longest 33 s.

Nearly all were writes during the replays. Those cores ran 260 replays a second with few refusals, and 160 to 290 during the flood, when the checker and about 1,700 refusals a second shared them. With 2,100 clients waiting, the mean wait is then 10 s in any order.
A client that backs off for a tenth of its wait and goes round three gateways adds the rest.

What would help is to make a replay cheap. It runs its function again, on nine executors here, before its ledger tells it of the receipt. An executor could ask first when a key is old. That has since been [built](replays-ran-again.md), and it showed that [a lull erased all seniority](lull-erased-seniority.md).
