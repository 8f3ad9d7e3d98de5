# Voting on the map

**The problem.** Controllers believed the registry, and a registry can go back in time. That had two costs.

- *A fork, within the promised faults.* Two machines of five are cut off. A third crashes, and returns from an old image on their side. The three are a majority of etcd and
  of the controllers. On 282b1eab, 20 acknowledged barriers then read as 0, with their token (`end_to_end/old_images.rs` shows it on that build).
- *A restore undid every later change,* and 23 bugs had been mended one at a time to make that survivable: ledger nodes remembered feeds and guards, apps were held, controllers noted
  epochs, and an abort searched the stores. Five known issues were still open.

A [gate in front of etcd](admitting-members-of-etcd.md) stops the first, but only for an etcd that Hence runs.

## The options

| Option | |
|---|---|
| Controllers save the map, refuse a registry that is behind it, and a command puts it back | Not built. The two that were cut off have never stopped, and their stale etcd is not behind *them*. They would record a ledger's new epoch, and it would fork |
| The same, and a controller writes only while it hears a majority | Not built. A map can reach a ledger before any other controller has heard of it, and the rest then write another under that version |
| Swap first, then have a majority accept the map if it descends from theirs | Not built. It needs a chain of hashes, which processes that edit the registry directly must keep too. And two maps of one version can split the votes, which nothing resolves without ballots |
| **Paxos among the controllers, with the ballot in the map** | Chosen. A majority promises, the proposer writes the registry, a majority votes. Maps are ordered by ballot and then version, so a stale map loses however often it has been edited, and there is never a second history to merge, which is why [a-restored-map](a-restored-map.md) had turned this down |

Promises and votes are in memory, since a disk may be an old image anyway. A restarted controller gets them from those that admit it.

**Clones.** A clone at its original's address looks like a restart. One cure is a lease on each controller's seat, which makes every restart wait a lease longer. Instead controllers
gossip the latest incarnation of each, and a majority counts only if all its members name the same ones. A grant carries a hash of that, the *term*, so a gateway needs one comparison and no clock.
This also replaced the rules for moved controllers and for starting without the registry (151 and 83).

**Should a failover wait for the controllers' disks?** At first it did not (8aa00f42): only changes to apps, nodes and imports were synced before the vote. An independent check found the price in 2 of 1,700 seeds.
Power failed everywhere within that sync, etcd was restored, and a ledger whose epoch no map had needed an operator. Every map is now synced first.
`scenario failover --rounds 2`, once each, on three shared cores; the two newer programs are development builds:

| | Outage, median and worst of 16 faults | Until a killed member was replaced, median of 4 |
|---|---|---|
| 282b1eab | 184 ms, 272 ms | 43 ms |
| Votes, in memory | 193 ms, 420 ms | 66 ms |
| **Votes, synced** | 189 ms, 291 ms | 82 ms |

A write that fails counts as done, so a full disk stops no failover. A deploy or a change of keys then does not report success.

On a local cluster (medians of 5 or 9, the same builds but the last), a small deploy went from 37 to 71 ms, one of 3 MB from 96 to 237 ms, and a new key from 28 to 56 ms. `hence up` took no longer.
An emptied registry had its map and six bundles back in 1.9 s.

## What we got wrong

- **Rules 311 and 312 were to be deleted** as serving only restores. They do not: a request of the old code can be held up over a deploy, and a leader that has not heard of the higher `keep` would let it cut the feed. They stay.
- **The first scripted tests of old images proved little.** They failed without the rules, but only at a deploy. Healing one cut before making the next let held messages through, so the stale side
  learned the newer epoch. With a cut that loses them, the write is applied twice without rule 510 or 511.
- **Polling the version is not enough.** A write that lands late on a restored registry leaves another map under the current version. Controllers now read in full after each write, and every 10 s.
- **Storage nodes were asked for their copies only in answer to a heartbeat.** Controllers that took over at new addresses got none, and waited for ever. The independent check found it.
- **The first start after an upgrade looked like lost disks,** and waited for a storage node that was long dead. So did the check.
- **A controller can join a stale registry,** and get an id or a tenure there that the newest map contradicts. It first just stopped, and so kept the rest waiting. It now starts itself again.
- **"All the others have answered" is by the map in hand.** The check brought back an image from when its controller was the only one. Without etcd, it admitted itself on its own machine's copies, and a revoked key got 200.
  A cold start now needs the registry or three storage nodes, keeps asking until it has written a map, and is taken back if a map with other controllers turns up.
- **A controller that had only just joined passed for one with a lost disk,** so `--recover-after-s` released nobody (seeds 158 and 743). It now saves the map that let it in, and half of an even number of copies is enough.

## What it costs

A restart of most controllers with one away now waits for an operator, as ledgers do. A failover needs most controllers, where one used to do, though no gateway served without most.
One of two controllers can no longer remove the other, which must be replaced by name.
