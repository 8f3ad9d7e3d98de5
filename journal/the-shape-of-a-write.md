# The shape of a write

**The problem.** A review found that a write could not be read from top to bottom. `Run` had 36 fields, one function both routed an attempt and read its verdict, and most of the executor's files
imported each other, as `job.rs` took its fields' types from the parts that use it. Fifteen files of the backup made one circle too.

| Option | |
|---|---|
| Give each part a table of its own, by job | The state would be private, but each step would pay for more lookups, and each ending would have to clear every table |
| **Keep one record for each job, and move its types below the parts** | Chosen. The fields of those types are public within the crate |

The first was rejected by reasoning.

- The state is in `work`, `job`, `run`, `call`, `fetches`, `tally` and `guard_state`. Neither crate has a circle of imports left, but for folders whose `mod.rs` exports what its files share.
- `Run` has 13 fields. Three sets of flags became `FirstGuard`, `Standing` and `Reach`.
- A write goes through `attempts`, `commit` and `verdicts` in that order. The leader's four objections to an attempt's writes are one function.
- Stamps are asserted to be above their views and their times, in order, and within their fences: where the leader gives them. The executor checks the fence again as it reads a verdict.

**That nothing changed.** Seeds 3 to 5 of eight series were replayed before and after the executor's and the backup's changes, and all 24 traces had the same messages at the same times. Speed was not measured.

**What is left.** `Verdict` is still one flat enum, as grouping its cases changes the messages. `Job` has 17 fields, and `Call` 20.
