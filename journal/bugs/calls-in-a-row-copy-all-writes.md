# A loop of calls took quadratic time, and got a 422

**How it showed.** An independent check awaited `ctx.call` in a loop, each call writing one key. Far below the limit of 20,000 calls, the function was told that it had used its second of CPU time.

**The cause.** Each callee got a copy of all its caller's writes, at the caller's expense. Three more costs grew in the same way: a callee indexed them all at its first read,
folded all those on a key that it read, and was sent them all if it had an affinity.

**Options.** One log that caller and callees share by `RefCell` would not have helped calls elsewhere. Nor would sending writes only when a callee reads, as most do.
Running such a call here would break what an affinity promises. Sending only what follows a mark fails for a callee's callees, since each callee has a log of its own.

**The fix.** Writes lie in immutable segments, which are merged as in a log-structured merge tree (`executor/src/write_log.rs`). A callee holds its callers' segments. Each has one index, and a random name
under which other executors keep it for two seconds (`batches.rs`). What a callee has folded passes to the next one.

| Seconds for `hence call`, one run each on 3 busy cores, with 3 executors | 282b1eab | After |
|---|--:|--:|
| 4,000 calls that each write a key | 0.44 | 0.09 |
| 16,000 | 422 | 0.24 |
| 4,000 that also add to one counter and read it | 1.86 | 0.11 |
| 2,000 with affinities | 0.78 | 0.24 |
| 16,000 with affinities | 422 after 12 s | 1.32 |

**What stays.** A callee on another executor, or the first after one that threw, still folds all the earlier writes on a key that it reads. That is billed to that callee alone.

**The tests** are `each_call_in_a_long_row…` and the three after it, in `crates/executor/tests/executor/calling.rs`.
