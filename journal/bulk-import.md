# Importing in bulk

**The problem.** Through the app's functions a store took 9,600 keys a second, and the follows of 500,000 users took over six
minutes. A run on a fleet needs 600 million keys. Every key paid for a request, a receipt, three ledger disks, a place in the
history and a fold, none of which a load needs. But the ledgers are also what makes a write atomic, ordered and replayable, and
what tells caches of it. So the question was how to go round them and keep all that.

## Designs

| | How | Why not |
|---|---|---|
| Stop the app, and write into the live rows | The map says that the app is stopped; caches are emptied when it starts | An abandoned import leaves half of itself behind. Rows stop being a function of the records, so a copy taken meanwhile lacks an unknown part. A store that comes back with an old disk replays the ledgers, and never learns that it missed anything |
| A new generation of each family | The family's hash includes a number, which one edit of the map raises | No cache is disturbed, which is its great merit. But it replaces whole families, gateways switch at different moments, and a store with an old disk has the same trouble |
| Large records, in many pieces, through the ledgers | | Six disk writes before the first fold, and the history would have to hold all of it |
| **One record that names data staged beforehand** | Stores sort and keep the data aside; a two-phase commit appends the record | Chosen |

With a record, nearly everything that was hard comes free. Snapshots give atomicity, so the app need not stop. An old or empty disk
meets the record when it replays, finds that it has not prepared the import, and copies the range like any other that it lacks.
Relays already knew what to do about a gap in the changes.

The price is that **every app's caches are emptied**, since a relay cannot tell from a tag which app it belongs to. A message that
names the families would confine that to one app. It is not built.

## Choices within it

- **Replace, not merge.** Merging a set needs the old rows as they are at the moment of the commit, which is unknown while sorting.
  Replacing needs nothing, and makes a repeat harmless. It took one flag on a head, `resets`, which hides the key's older rows.
  A flag on the run would have been less code, but such a run could only ever be merged together with the whole store.
- **Stamps that are not known yet.** A set's member holds the stamp of its insert, and the rows are written before the record has
  one. Using the import's starting time would let a late `onlySeen` remove undo a member that its client never saw. Patching blocks as
  they are read fails for versions, whose stamps are in row keys. So the rows keep a provisional stamp for good, the same on every
  replica, and readers look it up in a list of 16 bytes an import, which copies carry.
- **The command resends; stores do not copy staged data from each other.** That would have been a second copy protocol. A new replica
  costs another reading of the input, so balancing waits while an import is being sent.
- **A hash chain over the batches** tells a resumed input from another one, and keeps two commands from mixing theirs.
- **The record may be appended twice**, if controllers are down for longer than a receipt lives. Refusing the second would leave
  nobody knowing whether there had been a first, so stores count only the first.

## What went wrong

- The window counted a piece as in flight until all of its store's spans had passed it. With spans at different batches, the window
  filled with pieces that had long been synced. The simulation found that in the first 200 seeds.
- Found by reasoning: while a committed import waits for its record, two replicas can be wiped and refilled from the third. The
  cluster then looks whole, though one disk has the import. Such a replica now reports its range as lacking.
- **A wrong answer got past 3,000 seeds.** A store that had missed an import copied those spans, and the copy replaced their rows under its
  earlier snapshots too, which still counted as whole. A read from before the import then saw it. A later seed found that, and such
  spans now leave the whole history.
- A relay that treated the record as it treats a trimmed log would go back to rest, wake with its look-back before the record, and meet
  it again.

## The benchmark's data

Murmurline lets an account's first 10,000 followers subscribe, which depends on the order of calls. The lines must be a pure
function, so each user draws a time of joining, and subscribes to an account if its expected number of followers by then is below
10,000. Like the calls, that makes early users subscribe to everyone and late ones pull from many. An independent draw for each
follow would have given every user a few accounts to pull.

## Figures

`scripts/refill` loads a million posts of 2 KB into 12 stores, which share 16 cores and one disk. Old (3a8b790) and new ran in turn on a
machine of their own, though most runs waited 6 to 56 s in all for their host's cores. Each build loaded with its own `hence bench`; the
new one adds counters and replies, so it has twice the keys in the same 610 MB a store.

| | Seconds | Keys a second a store |
|---|---|---|
| Through calls, 1.08 million keys | 42.4, 31.2, 50.7 | 6,400, 8,600, 5,300 |
| `hence import`, 2.07 million keys | 12.6, 16.1, 12.1 | 41,000, 32,100, 42,700 |

That misses the goal of 100,000 keys a second a store. The stores wrote about 1.2 GB a second to their one disk, from one command,
and which of those two was the limit was not measured.

With small keys the goal is met. These were run once each on a busy host, with everything on four cores:

| Data | Stores | Keys | Seconds | Keys a second a store |
|---|---|---|---|---|
| 100,000 users, 100 follows each | 6 | 2.4 million | 15.3 | 79,000 |
| 200,000 users, 100 follows each | 3, of 128 MB each | 4.8 million | 37.5 | 129,000 |

In the second, a store took 31 s of CPU and wrote 3.4 bytes for each of the 1.5 GB that it kept, which is eleven times its memory. Its
process peaked at 179 MB, a ledger and a relay included. 500,000 users were not loaded, nor anything on separate machines.

Under 2,000 requests a second, the second in which an import took effect had a p99 of 50 to 110 ms for reads, against 8 to 13. No
request failed.

## What an independent check found

**An import that filled three stores stayed stuck when three more were added.** Ranges moved, but their staged rows stayed, so the
old stores went on shedding until the new ones were full too. Dropping the spans is not enough, as every staged table has rows of
all ranges. So a store that is full also rewrites the tables that are partly unused, one at a time. A store with room leaves them
to be merged away. It takes a span out of its vote before it begins to drop it, since the map may give that span back.

**It took names that no function could remove**, of 16 KiB against 1,024 bytes, and refused nesting that functions may write.
The limits were defined twice, and are now in `lattice::limits`.

**It kept the input's spelling**, so `mergeNewest` took `2.0` and `2` for two entries and missed a field written as `\u00e9`.
Comparing parsed values would have cost every read. Instead the command spells each value as `JSON.stringify` would, which
includes putting integer keys first. The command's CPU time for a million registers, in three runs:

| | Before | After |
|---|---|---|
| 218 MB, spelt so already | 1.00, 0.97, 1.00 s | 0.93, 0.82, 0.96 s |
| 380 MB from Python, with spaces, escapes and floats | 1.96, 1.80, 1.74 s | 1.80, 1.80, 2.00 s |

We assumed that QuickJS writes numbers as the standard says. Of 30,000 random values, 181 still differed from written ones: it gives
17 digits to 46 powers of two that need 16. The import now does the same, and a test compares every power of two.
