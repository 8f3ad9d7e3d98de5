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
