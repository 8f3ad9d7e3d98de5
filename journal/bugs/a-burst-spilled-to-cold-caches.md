# A frozen relay sent users to cold caches

**Found by** `neither_a_change_of_shards_nor_a_frozen_relay_makes_misses`, which failed with a quarter of its seeds.

**Cause.** Calls that had waited for a cache to leave its relay woke together. Their executor then looked full, so its gateway sent new calls to other machines, where they missed every key.
In other seeds the simulated operator spent 400 ms at a time on a controller that had never joined, which no real command asks.

**Fix.** For 200 ms after it becomes full, an executor keeps its users unless it owes more answers than it did then. An overload still spills at once. The test's operator asks only controllers that exist; its limits, load and seed are unchanged.

**Test.** The same. With the operator's change alone, 5 of seeds 1 to 28 failed. With both, none of 1 to 80.

**Cost.** Calls that arrive just after such a burst wait behind it.
