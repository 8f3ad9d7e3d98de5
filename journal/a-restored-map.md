# A restored map is fitted to the stores

**The problem.** After etcd went back to a snapshot, a range that had since been split and moved stayed unreadable.
Stores kept their rows, but a copy asks one store for a whole range, and none had it. Four scripts
(`store/src/tests/restore.rs`) all failed, and showed more: a replica that had kept one half never asked for the other,
and if the old map's stores had been retired, repair never began, since it wants a whole replica first.

| Option | |
|---|---|
| Stores copy a range in pieces, from whoever has each | It needs no controller. But it moves all the data back to the old map's stores, which may be gone or far too small |
| Stores save the newest map on their disks, and controllers take it back from them | Nothing would be undone. But two histories of the map would have to be told apart and merged, ledgers' epochs included |
| **Stores report what they hold, and controllers cut ranges to match** | Chosen. No new message: a stray is one more range in a heartbeat, and its holder becomes a replica by an ordinary move with nothing to copy |

Putting holders straight into `replicas` would have saved a round, but a report can be older than the store's dropping
of the stray. A move already waits for a report made under the new map.

**Found by reading.** A store that ran through the restore dropped its strays on any pulse with a trim above zero,
and the last pulse from before the restore is one. Whether it lost them depended on whether it took a turn between the
map and the next pulse. It now waits for a trim above the frontier at which it found them. Such a store also ignored the
restored map until the version crept past its own, so controllers now raise the version past every store's.

**A controller that runs through a restore** spreads the lost map, and no change can be made until all controllers are restarted together.
That is [now on purpose, and is said](bugs/gateway-keeps-lost-map.md).
