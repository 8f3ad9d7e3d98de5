# Exporting and deleting an app

**The problem.** An export needed a stopped cluster. An app could not be deleted, and a family that a deploy had dropped stayed on the disks unseen. Only the first of each choice below was built.

## One scan for both

| Choice | The alternative | Why |
|---|---|---|
| One survey of each store, all begun at once | Copies, as the backup takes | A copy stops short and goes on at a new snapshot, so it needs the log too |
| An empty record in each ledger, and a frontier past them all | A controller's frontier | That lags, and so lacks writes that have been acknowledged |
| Another replica goes on from the same row | Beginning the range again | Lines have been written by then. Merged rows are the same everywhere, so a place and a count name a row (rule 833; without it, seed 6 of `--focus backups` fails) |

The other replicas hold the snapshot only for as long as their history lasts. A store's death late in a long export therefore costs the whole export. To hold it on all three would triple the room.

## Deleting

| Choice | The alternative | Why |
|---|---|---|
| Clearing each key with an ordinary write | Stores drop a dead family as they merge | Caches, memos, `hence verify`, backups and the purge already handle a clear. The other way is far quicker for billions of keys, but replicas would differ while the map spreads, and each of those would need a case of its own |
| A namespace in the app's code | Ledgers refuse a deleted app's writes | Receipts, guards and timers need telling apart too. With the same idempotency key, a successor's write would get the old outcome, and be lost. The code's id changes with it, so memos are kept apart as well |
| A family keeps its name | A namespace for each family | A rollback to code that declares it then just works. The price is that ledgers must refuse late writes of the old code (rule 880), and that the map keeps when each was cleared |

A clear is blind, so a command that is paused between finding a key and clearing it could wake after the family is in use again. Its records therefore share a guard (rule 835).
