# The test command

It took 17 to 22 minutes on a third of a machine, and had no shorter form. These are one cold run each, without debug information, on 11 cores of a crowded host.

| Step | Before | After |
|---|--:|--:|
| Up to the tests | 2:55, without clippy | 3:25, of which clippy 0:40 |
| Unit, end-to-end and doc tests | 7:12 | 4:15 |
| The browser | 0:23 | 0:24 |
| Seeds | 3:24 | Beside the rest |
| Scenarios | 1:38 | 1:35 |
| `hence-check` | 1:39 | 1:50 |
| All | 17:11 | 11:29 |

- `cargo test` ran about 70 programs in turn, each waiting for its own last test. nextest takes all tests from one queue.
- `cargo build` and then `cargo test` built the workspace twice, as development dependencies add features. One build now serves both. This gain was not measured apart from the first.
- Seeds run in simulated time, so they can run at a low priority while clusters wait on timers. They had ended before the scenarios did.

There is still one test a core, and `hence-check` still runs alone: more would risk failures that come only from crowding, and was not tried.

etcd's tests chose ports by process id, from the span that end-to-end tests claim. That was safe only while one program ran at a time, so both now use `testing/ports`.

The quick tier filters the whole workspace's tests and does not use `-p`, which would build dependencies again with other features. After a small edit to the ledger,
with a warm build, it took 59 s on 7 cores.
