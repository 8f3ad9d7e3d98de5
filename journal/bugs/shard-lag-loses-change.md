# A cache with two shards could lose a write for good

**How it showed.** One machine went on giving a counter that was too low, or a hidden post, to every request, after a barrier too. The stores
were right. It took one shard's relay a few ticks behind another's, and two overlapping misses of a key with two writes between them.

**Cause.** A fill is brought up to date with the changes collected for its key, as if they were an unbroken run. A replay went there at once, but a live
change only when the slowest shard had passed it. So a slow fill got the second write, replayed for the other miss, without the first. When the first
came it was older than the row, and was taken to be in it.

**Fix** (rule 50). Fills get each change when it arrives. A change from another shard's relay, which a left-over watch can cause, is dropped and its tag forgotten.

**Tests.** `a_slow_fetch_gets_every_change_while_another_shard_lags` and `a_change_from_another_shards_relay_is_ignored` in `crates/sim/tests/read_path/races.rs`.

No seed had found it, as no fault slowed all fetches and keys were too cold. `hence-sim --focus caches` is a new series of seeds with such faults and load, which also
compares cached and pushed rows with the model. Without the fix 3 of its first 100 fail. The usual seeds draw what they drew before, and `scripts/test` runs both.

**Cost.** A cache server hashes each change's key twice more; not measured. No message changed. `scripts/test` takes about half a minute longer on four cores.

**An independent check** saw both tests fail with the fix taken out, and ran several thousand unused seeds of the new series with no failure. Six seeds of the usual series had the plans that they had before.

**Found by** the independent reviews of b050f8b.
