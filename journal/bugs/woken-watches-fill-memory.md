# Woken watches filled a serving node's memory

**Found by** an independent test of surges.

**How it showed.** 4,000 watches each read 500 keys, and one key that they shared changed 20 times a second. The node grew by 100 MB a second.

**Cause.** Each rerun gave the cache server its read set anew, and the old one was queued to be let go of. A turn let go of 2,048 keys, however many it had taken in. Only the executors' time paced reruns.

**Fix.** A wait that has read the same keys keeps them, and is listed again only by those that were written. At most a million keys outlast their waits, and a turn lets go of as many as it takes in.
The gateway starts no rerun while its cache server is behind, and [charges for the keys](../what-live-queries-may-take.md).

**Tests.** Those of `cache-server/src/waits.rs`, and `reruns_are_paced_by_the_keys…`. On real processes the node stayed at 102 MB, and at under 210 MB with ten times the keys.

**Cost.** 40 bytes for each wait. Watches of many keys are refreshed less often under load.
