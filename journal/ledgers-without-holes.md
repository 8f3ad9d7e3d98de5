# A ledger never goes on with a hole

**Problem.** `hence ledger recover` went on from whatever was left, even from no disk, at a guessed time. Its epoch recorded a loss, every stream stopped there, stores
settled how much each span kept, caches started over, and keys from before it were refused by their dates. Three known issues could not be mended within that. A request
was kept in part, as stores fold at different times. A key from a fast clock was applied twice. And a guess that was too low lost new writes.

**Options.** To cut the live cluster back to one snapshot is not possible, as stores cannot undo a fold. To keep the mechanism behind a flag keeps every one of its
paths. With a backup and an offline export there is a way on without it, so it was deleted. Its code is at 282b1eab.

**What is left.** The command only says that absent members will not return. The next epoch is an ordinary one, from the longest log and the highest reservation.
Every recovery in which all members have restarted, with an operator or without, now refuses on any evidence that its disks are old:

| Evidence | Why it is sound |
|---|---|
| No disk has the id that the epoch names | The id changes whenever a log loses its end |
| Another log knows of a later saved entry, or a later reservation on three disks | Both were on every member's disk |
| A store's or a controller's frontier, or the backup's head, is above the reservation | No ledger closes time beyond a reservation that is on three disks |

An epoch that began from doubtful disks keeps their reservation for good. A store that returns from above it, or a member with more saved entries, stops the cluster as any fork does.
Such a member used to set its log aside with a line in its own log.

**Wrong guesses.**

- The first check used the highest time that *any* ledger had closed, which the old guess had used. Other ledgers go on while one waits, so that proves nothing. It is now the frontier.
- The snapshots in other ledgers' entries looked like more evidence. A token can raise a snapshot above the frontier, so a sound ledger could have been declared lost. Not used.
- The simulation's `--focus lost-ledgers` failed 7 of its first 150 seeds, and 1 of the next 300. An old disk had vouched for a longer log that had lost its end, and for a learner's. A controller
  that restarted had made the members forget the frontier. And three restarted members left no reservation on record. All were mended. In two seeds every node that knew of a later time lost power too.
  Nothing can then tell, so that series no longer combines old images with such faults.

**What no cluster can tell.** A disk that is old by less than its reservation, about 0.4 s, or one that no surviving node has passed, is taken for the whole if the other two are lost. That is three faults. It has [since been narrowed](bugs/old-last-copy.md).

**Folders of 282b1eab.** A finished recovery opens as it is, and its loss still refuses keys from before it. A store that has not folded past the loss is refused before anything is changed.
