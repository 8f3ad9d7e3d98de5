# A flood of replays kept calls waiting for 48 s

**Found by** `hence-check run --seed 1 --rooms 32 --pause-ms 2 --only 'jump all wall clocks'` on few cores, which keeps 1,920 saved writes being sent again. [Earlier fixes](copies-took-a-retrys-turn.md) had made the order fair, but no order helps while too few are served.

**Cause.** A replay ran its whole function, on up to nine executors, before its ledger told it of the receipt.

**Fix.** An executor keeps the share of its latest mutations that turned out to have receipts. While that is over half, the next asks its ledger before it runs (`executor/src/replays.rs`).
The question is the one that a removed mutation asks, so a receipt is handled as it is after a run. With any other verdict the request runs.

| Option | |
|---|---|
| Ask whenever the key is old | Rejected. A client whose clock is behind, or whose keys have no date, would wait a further commit for every write |
| Ask and run at once | Rejected. The run has mostly begun by the time that the answer comes |
| **Ask while replays are common, and never for a key that is under a second old** | **Chosen** |

**Tests.** Those in `executor/tests/executor/replays.rs`.

**Runs.** Each is a single one, on three cores of a busy host. The first also shared them with a compiler for a part of its time.

| Build | Replays a second in the flood | Calls over 15 s | Longest wait |
|---|--:|--:|--:|
| Before, release | 190 to 330 | 1,077 of 41,787 | 48 s |
| With this fix, debug | 230 to 420 | 9 of 63,726 | 28 s |

Those nine led to [another fix](lull-erased-seniority.md). The one run with both still failed: 99 of 14,936 calls waited over 15 s, the longest 21 s, and 92 of those were new writes.
A compiler and another cluster shared its cores, and it served half as many calls a second as the run above, outside the flood too. So **the check has yet to pass on three cores,** and that fix's gain is not measured.

**Cost.** During such a flood, a new mutation whose key is old or has no date takes a commit longer. A replay that is answered so logs nothing, and its `Hence-Stats` counts no call.

**What stays.** Guarded mutations and routes still run again. Equal queries that nothing tells apart are still a lottery: with "gateways frozen", 26 of 9,327 calls waited over 15 s in a run of that debug build.
