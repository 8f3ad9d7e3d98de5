# A busy memo

**Problem.** A memo ranks 40,000 counters in 0.2 s. One of them changes 50 times a second, and 300 queries a second want the ranking. 252 of 3,000 were answered, and the rest got 429.

**Cause.** The result holds in one snapshot, and each query came with its own. The slow lane took four, each of which ran the memo, and their waits narrowed the gateway's window to a few calls.

| Option | Verdict |
|---|---|
| Let a query use the last run's snapshot, if its token allows | Reasoned. It would be staler than a read, and a token's floor soon passes that snapshot anyway |
| Do not count the waits, and let each turn's queries share a snapshot | Reasoned. A function that is simply slow would then have no limit |
| A line for the slow lane, whose queries all move up to one snapshot | 491 and 938 of 3,000 were answered, in two runs |
| **The same, with a displaced result kept under its snapshot** | 3,000 of 3,000 in both runs, in 428 and 500 ms at the median |

**Wrong guess:** that another executor's newer result would seldom displace the one that a line was waiting for. The app had scaled to four executors, whose runs overlap all the time.

A line is only for a function that has used a memo. It closes for 10 s after six slow runs in a row, so a function whose calls share nothing is refused as before, about six runs later.
Each executor still runs the memo for itself. These were debug builds on a shared host.

**Tests.** `executor/tests/executor/shared_runs.rs` has the line, and `the_callers_of_a_slow_memo…` checks the answers on real processes.
