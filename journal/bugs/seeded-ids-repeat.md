# Ids from a package that seeds itself as it loads were the same in every call

**How it showed.** An independent check deployed an app with 282b1eab, and opened it with drafts. Of 200 calls, `bson-objectid` gave 200 different ids before and 5 after, and `chance.guid()` 200 and 3.
A mutation that put a field under such an id got 100 answers of 200 and kept 6 fields, or 3 with faker's `uuid()`. Nothing was logged, and `hence dev` names only the app's own variables.

**Cause.** Those packages draw a random number at the top level, and move a counter or a Mersenne twister on from it. Every draft begins from that same state. The design had taken all of a package's
state for a cache.

**Options.**

| | Why not |
|---|---|
| Warn | The writes are still lost, in an app that was right before the upgrade |
| Refuse `Math.random()` at the top level | core-js draws there, for the names of its symbols |
| A new engine for any call that changes a top level which drew | So every call of an app with core-js's `URL` would load it again |

**Fix.** `engine/seeds.c` notes each file that draws at the top level. If that file's code makes a change in a call, the call runs again in the slow lane, in an engine of its own.
The first version stopped there, and `alea(Math.random())` still kept 3 of 100. So if one of the app's own files drew, any change counts. A false alarm costs only time, and is logged.
An independent reading then found that `let n = _.random(1e9)` marked only lodash. A draw now marks every file on the stack, as far as the one that is loading.

**Tests.** `a_generator_that_the_top_level_seeded…` and the three after it, in `crates/runtime/tests/isolation.rs`.

**Cost.** 100 mutations from ten clients, in the dev profile on three shared cores, once each: 209 ms with `ctx.uuid()`, 333 with `bson-objectid` and 1,708 with faker. All keep 100 fields.
Eighteen other packages and core-js raised no alarm. An app that draws nothing at its top level pays one test of a pointer for each object that it copies.

## Counters, and seeds that are not random

Lodash's `uniqueId()` gives every call `"1"`, and nothing said so. These options were reasoned, and only the last was built.

| | |
|---|---|
| Run the top level again if it read the clock, as for a random seed | Two executors that load in one millisecond get one seed, and `n = Date.now()` then `n++` overlaps the next call's ids. A loss that the second call shows would become one that only load shows. And `const started = Date.now()` would cost every call a load |
| Keep the counter between calls | It breaks the promise, and would not help: each executor, and each that replaces it, starts at the same number. So these ids also repeated before drafts |
| Fail a mutation that moves a counter | Packages count for their own ends, and a counter that numbers the items of one call is correct |
| **Name the file** | `engine/counters.c` looks through a draft for a number that the top level left and the call changed, but for a `length`, `size` or `lastIndex`. It does so for every function in development, and for mutations everywhere |

**What stays.** Such ids repeat. That is the promise itself, and no platform can tell an id that is meant to be new from a name that is meant to be written again.
A counter that is kept as a string, or as the size of a collection, gets no warning. Nor, outside development, does one that only a query or a memo moves.
