# Publishing in passes

## Floors that outran the stores

Seed 1083571 (at `6771e66`) left six requests unanswered while one ledger's leader was slow. Its trace ends in
stores answering `Behind` again and again. The publisher did one batch's worth of work a turn, counted **for
each follower**, while the leader committed a whole batch a turn. With eight followers the records went out
eight times slower than they came in. Streams with no spans cost no work, so controllers heard every closed
time, and gateways' floors rose above what any store had. Reads that could have been stale failed instead.

The seed had tiny batches and slow turns, but nothing in this depends on them: any leader whose publishing
is the bottleneck, as in a bulk load, does the same.

What the controllers should be held to (reasoned; only the last was built):

| Held to | Why not, or why |
|---|---|
| The hindmost stream | One frozen store would stop every barrier, and one that replays after a restart would stop them for a while |
| The hindmost with room in its window | Still the replaying store, and every relay that wakes and looks back |
| What followers say they have taken | That is their frontier, so it couples ledgers, and adds up to 200 ms |
| The foremost stream | One follower that starts from now hides all the rest |
| **The median, counting a full window as served** | A minority cannot hold it back, nor can any number of stuck followers |

A stretch of the log is now read once and sent to all who stand in it, so the foremost streams move as fast
as commits do, however many they are. Commits of new writes wait while the median is behind, except for the one
that is due anyway as a heartbeat. `crates/ledger/tests/ledgers/streams.rs` pins this, since any change of
code gives a seed another history.

What is left: if most stores are slower than the writes, their windows fill, floors pass them, and reads wait
or fail. To a leader that looks the same as two frozen stores out of three, which must not stop anything.

## What a follower costs

On the fleet, loading was held to the 15 to 20 MB/s that each relay took in, and each record was filtered for every
store and encoded for every follower. We loaded 15,000 users (56 posts and 30 follows each) into 24 storage nodes,
4 ledgers and 36 executors, all on four cores of a busy machine, under `perf`. One run each; the samples are of all
ledger threads, backups included, and the other roles' moved by up to 20% between these runs.

| | Ledgers' CPU samples | Ledgers sent, MB | Relays received, MB | Load, s |
|---|---|---|---|---|
| `6771e66` | 4,728 | 3,591 | 2,543 | 29.1 |
| Ids hashed once, one share for equal spans (`1fdb98c`) | 4,122 | 3,591 | 2,543 | 27.6 |
| And a share encoded once, with LZ4 (`9fc00f5`) | 3,302 | 1,622 | 949 | 25.4 |

The bytes are the real gain, and they do not depend on noise: 2.7 times fewer to relays. The posts' text is random
letters, so this is all from repeated ids, families and JSON. Compression would not have paid while it had to be done
for each follower. Encoding once was not measured without it.

Our guess was wrong that publishing is much of a load's CPU. Ledgers were 15% of all samples before, stores 29% and
executors 30%. The stores' profile is flat: decoding, the table of recent changes, and one lookup in the engine for each id.
We changed nothing there.

## Spreading new ledgers

Ledgers are founded on the first machines to join, and a move made only for balance waited until no node had come
or gone for 30 s, which is never while 200 are joining. That wait is to spare writers a pause, so a ledger with no
write for 4 s now skips it. In a scripted test with a node that keeps restarting, 12 ledgers founded on six nodes were even
over twelve within 12 s.
