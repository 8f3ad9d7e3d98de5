# Each waiting callee held an index of its session's writes

**How it showed.** An independent test attacked rule 350. A session added 60,000 members to a set, and at once ran a query whose 400 callees each missed on it three times.
The executor grew from 35 MB to 1.1 GB, and to 2.4 GB with more of both.

**Cause.** A call made its index of the ops on a key at its second miss there, and kept it while it waited. No bound counted it.

**Fix.** Rule 354. A call's first eight such reads fold every op again, as before rule 350. The index is weighed with the job's copies: past the executor's bound the job is refused, which is no outcome.

**Test.** `rule_354_…` in `crates/executor/src/folded/tests.rs`.

**Cost.** Up to eight more folds for each key that a call misses on under writes. A request with hundreds of callees that each miss more often than that, under so large a write, may be
refused until the write is in its snapshot or the set is cached.

**An independent check** found that this had undone rule 350 for reads that wait side by side, as only those that were answered counted: 15,000 pages under 100,000 adds got a 422 again.
Now every try counts (`rule_350_pages_that_wait_side_by_side…`). It also noted that no test shows a job being refused for its indexes.

**Sharing the fold.** Each callee still folded the session's writes for itself, so 900 of them under 100,000 members got a 504, and held 800 MB of copies.
Now the callees on one executor share one fold of each key that they have not written, with one index. It lasts for the run, and is dropped if all such folds outgrow the executor's bound.
`only_the_first_few_callees_fold…` counts the folds.
