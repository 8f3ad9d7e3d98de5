# Emptying a top-level `Map` was quadratic

**Found by** an independent test of the runtime.

**How it showed.** Taking the oldest of 50,000 entries until none was left was a 422 for CPU time.

**Cause.** A call's copy keeps its deleted records, for walks that began on the original, and each new walk stepped over all of them.

**Fix.** The copy remembers how far its first records are deleted.

**Test.** `a_large_map_can_be_emptied_from_its_oldest_entry`.

**Cost.** A few bytes a map.
