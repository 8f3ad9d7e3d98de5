# Stores never go on with holes

## The problem

At 282b1eab an operator could make a cluster go on with part of its data. Stores had four mechanisms for that.

| Mechanism | What it did |
|---|---|
| Settlement | Chose, span by span, how much of a ledger's lost records was kept |
| Discard | Emptied some spans as of the ledgers' trim, and replayed the later writes over nothing |
| Salvage | Made one store's damaged or disputed rows the truth, key by key |
| Loan | Added other stores' sound keys to a salvage, each at its own time |

Each made a state that no sequence of requests could have made, and each had to be right beside the others, imports, moves, restarts and full disks. Twenty-one rules
were theirs alone. Most came from a bug, and each fix added a case for the next one. Two lost writes were still open, and neither had a fix within the design: a salvage cannot know
that a block will be read again, and cannot replay a record that a ledger has lost.

## What replaced them

Lost rows are repaired from the backup, which loses nothing. With no backup, `hence storage delete` deletes them as an ordinary write: at its stamp every key in the named spans is gone,
on every replica, whatever that could read. No store chooses anything, and no row is ever used in part.

| Choice | Instead of | Why |
|---|---|---|
| The deletion takes the writes since the damage too | Replaying those over an empty key, as a discard did | A counter then held its recent adds alone, a value that it never had |
| It names spans as well as ids | Ids alone | The index keeps only some bits of each place. The ids of a damaged block cannot be listed, and deleting the known ones leaves the rest of their spans lost |
| An id deletes only its own place | The lost span around it | On a large cluster that span has other ids |
| It is refused while a store is down | A flag | To start the node on an empty folder says the same, and no good copy can come back afterwards |
| Files are kept as hard links, in a folder of their own | Keeping them in the manifest | It fits on a full disk, and `rm` frees them |
| The command has every store keep them before it writes the record | Only keeping them at the record | A store that restarted with nothing whole followed the ledgers from then on, never saw the record, and dropped its files when it had copied the emptied spans |
| Its record is the old `Discard` with no time | A new op | That already meant this, so no stored format changes |

## Old data

A manifest's retired fields are still decoded, and are written empty. One that shows a discard, a salvage or disputed rows under way is refused before any node starts.
The three retired ops keep their places. A store that meets one for spans that it has whole treats it as a gap in the log, and copies its ranges.

The first draft did that for any retired record. But a store that had no part in a recovery may be stopped before it has folded past that record, and
so may all three replicas of a range. They would have had nobody to copy from.

## What the tests found

The tests of the old mechanisms keep their faults, and now expect a refusal and then a whole repair. One of them, on disks that are 87% full, showed a repair that stopped for good
at 90.1% with a sliver left: a fresh copy is a few percent larger than its source. At 46aa05cf the same happened with seed 11, which the test does not run. The limit of 90% is there to leave room
for reading set-aside rows again, so a store with none now copies up to 95%.
