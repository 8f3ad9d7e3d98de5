# Adding ledgers to a running cluster

## The problem

A mutation's guard, or else its idempotency key, chose its ledger by a hash modulo the number of ledgers. That ledger has its receipt and its guard's last record, so the number could never change,
and a cluster that began with one could never take more writes than one saves.

Three things must stay true when a key changes ledgers, whatever fails and whichever map anyone has:

1. A key counts once, though its receipt may be at the old ledger.
2. A guarded attempt has seen the guard's last record, though that may be the old ledger's.
3. No follower's frontier passes a record of a ledger that it has not heard of.

## The design

**Nothing is copied, and no ledger stops.** A new ledger is founded empty, like any other. An old one then stops taking the keys that now belong elsewhere, but goes on answering for the receipts that it has.

1. The map gains a **growth**, from so many ledgers to so many, and the new ledgers' epochs zero. Nobody follows them, or sends them anything.
2. They are founded, one after another, on the least loaded nodes.
3. Each old leader hands its ledger over to itself, by the planned move that seals nothing. The new epoch lists the ledger **counts** so far, from which a hash gives each key's owners in turn.
   A growth moves an equal share from every ledger, as jump consistent hashing does, so any number of ledgers is even.
4. Once all have, the controllers record the **cutover**: a time above all that the earlier epochs stamped or closed, and the dates of the UUIDv7 keys that the old ledgers have ever taken.
5. Once all have forgotten their receipts up to that time, they record that too.

Steps 4 and 5 only save a hop. Each step is one swap of the map, and the cluster is fully in service between any two, so the registry may fail at any point.

### Why it is safe

- **Once.** From the epoch of step 3 on, a ledger saves no request whose key has a later owner (rule 740). Every later epoch is made from that one, and each node keeps its latest epoch on its disk, so this lasts
  as surely as the log does. If such a leader has every receipt and finds none, then there is none and never will be, and it answers `Moved`. An executor goes to a key's next owner only on that answer, or if the map
  shows that the key is too new for the old owner (rule 741). Those facts never change, so an old map only makes for a longer way.
- **Expiry.** Each owner applies its own horizon. One that may have forgotten the key says so with `Moved`, and the later owners are then only asked for a receipt (rule 745). So a key that has one still gets it.
- **Guards.** `Moved` carries a time above all of the earlier epochs. An attempt goes on only with a snapshot at or above it, and else runs again (rule 742). It has then seen every record that the old owner saved under its guard.
  The new owner knows no chain, so it treats links as a new leader does. A job's step is an ordinary attempt.
- **Followers.** A follower says how many ledgers it follows, and a member serves it only if that is all that its own epoch counts (rule 743). One that lacks a new ledger thus stops at what the old owner's earlier epochs closed.
  By rule 742 each record of the new ledger is above that. The backup's writer is told the count with each piece (rule 744).
- **Barriers and tokens** rest on stamps being above views, and on closed times, and neither has changed. But a controller's probe must be above every frontier so far, and a ledger that nobody follows yet may lag. So probes go to founding ledgers.
- **Old disks.** A recovery takes a frontier beyond its disks for a sign that they are old. Frontiers do pass a new ledger before it is followed, so that sign counts only above the cutover (rule 746).
- **A registry that has gone back** may lack the growth. The old ledger's disks then have a later epoch, which stops it as ever. When an operator recovers it, the controllers add the ledgers that its epoch counts (rule 748). Their own disks
  then stop them from being founded again, and followers wait for them.
- **A restore** gives each ledger its own receipts, and all of them the counts from the start.

## Other designs

None of these was built.

| Design | Why not |
|---|---|
| Split a ledger in place, and have the child copy its receipts | An hour at 20,000 writes a second is about 5 GB, so half of its writes would wait for many seconds |
| Copy them beforehand, and the rest during a pause | The child's log would gain receipts below times that it has closed, which the backup's log matching and `hence verify` would each need an exception for. Halves are also even only at powers of two |
| Seal the parent, and record both new epochs in one swap | A proposal that gets no answer may land at any time, so writes would stop for as long as the registry is down |
| Many more ledgers than needed from the start | Each costs every follower a message a tick, and three syncs a commit |

## The price

A key that may be older than the cutover goes by way of its old ledger. For a UUIDv7, or no key at all, that is over within a second or so, unless some client's clock is ahead. Any other key could be a retry of an old call, so it takes that
hop until the old receipts have expired, which is an hour by default. Until then the old ledger still reads and answers a message for each such write, though it saves and publishes only its own share.

Ledgers cannot be taken away again. So the controllers add them only for a rate that has lasted, and only while each member can have a machine of its own.

## Measured and checked

A local cluster went from one ledger to three under 4,000 requests a second, three quarters of them writes (`scripts/measure`, five cores, `quick` profile, once). The command took 0.22 s. No call was refused,
and the slowest write took 57 ms. The ledgers' CPU rose from 80 to about 190 µs a request, as each syncs and publishes by itself: that is why none is added for a light load.

| Without rule | What fails |
|---|---|
| 740 | `--focus growth` within its first seeds: a guarded call misses the one before |
| 741 | The same: a request is applied twice |
| 743 | Within a dozen seeds: a read is wrong |
| 744 | Within the first seeds: a cut of the backup lacks records |
| 745 | Within sixteen seeds: a job counts twice |
| 746 | The first seed: a new ledger is never founded |
| 742, 748 | Their scripted tests. No seed that we tried noticed 742, as its race is a few milliseconds wide |

In about 900 seeds with the rules in place, the only failures of the system were jobs whose timeouts counted as tries. One that we traced failed so before any ledger was added.
We first refused to add ledgers during a restore, but found no need to, and the seeds now do it. Adding ledgers has not been run on separate machines.
