# Moving a ledger without sealing it

**Problem.** Writes must go on while etcd is down. `hence-check run --seed 7 --rooms 2 --only 'node returns' --rounds 8
-- --ledgers 2` freezes etcd just as a ledger moves, and writes stopped for the whole 16 s with every node healthy. A move
sealed the epoch and then proposed the next. A proposal that gets no answer may land at any later time, and it says where
the log ends, so the log could never go on. A broken connection between members sealed too.

## Options

| Option | Verdict |
|---|---|
| Ask the registry just before sealing | Built. It narrows the window, and the check still hit it. |
| The three members agree to unseal | Reasoned. The old proposal can still land, and its newcomer, who never heard of the agreement, would vouch for a short log. |
| The three members found the next epoch themselves | Reasoned. Votes and members would have to be on disk, and executors could not learn of a new leader. |
| **Propose an epoch that does not say where the log ends** | Built. |

The last makes the doubt harmless instead of short. The newcomer becomes a fourth member, the leader proposes once all four
have synced a batch, and it goes on working. Whenever the proposal lands, each new member holds all that was saved, and the
new leader takes the old one's whole log. The argument is in `crates/ledger/src/leader/plan.rs`. Nothing new is written to
disk, and recovery is as it was. The price is a fourth sync for each batch while the proposal is out.

We had thought that a change of leader would still need the seal. It does not, as the registry has already spoken by the
time the old leader stops: what is left is one round trip between two members.

A broken connection is now made again and the batch resent. Backups take a batch twice without harm, and their answer says
what they hold. Three losses in a row mean a dead process, which on a refused connection is known at once.

## What this left open

A member that is *suspected* is still replaced by sealing, as it cannot be asked to hand anything over. If the registry
stopped just then, the ledger waited for it, and for a suspected leader we knew no way short of a vote kept on disk.
There was one: see [taking-a-seal-back.md](taking-a-seal-back.md).

## Evidence

`crates/ledger/tests/ledgers/moves.rs` scripts the races, and a second family of seeded runs puts faults in the middle of
moves. The simulator has a new trial: it drains a member, stops the registry within 6 ms of the proposal, breaks every
connection between ledger nodes, and demands service. 3,000 of its seeds passed, and 1,600 of each seeded family.

The command at the top passed on its first run after the change (`e803019`). Its longest write in each round was 361 ms at the
median and 3,696 ms at worst; the worst is unexplained, and a build shared its cores.

## How long writes wait when a node fails

`hence-check run --seed 1 --rooms 2 --rounds 7` with the faults below, on a debug build with four ledgers, sharing twelve cores
with other work (load average 29 to 39). It passed. Each figure is the longest wait in a round, in ms: the median of seven, and
the worst. Seven rounds give no 99th percentile.

| Fault | A write | A read |
|---|---|---|
| Kill a storage node | 166 / 922 | 66 / 141 |
| Freeze a storage node | 555 / 603 | 88 / 518 |
| Kill a zone | 576 / 1,327 | 223 / 284 |
| Freeze a zone | 606 / 1,664 | 339 / 451 |
| Freeze a zone for long | 1,174 / 2,366 | 663 / 1,726 |

In six of the 20 losses of a zone that we looked into, no write at all was answered for 1.0 to 1.3 s. In the one that we traced, the members sealed
a second late, which is to say that the registry took that long to answer them. The likely cause, not confirmed, is an election
in etcd, whose timeout we leave at its default of a second. The 2,366 ms came ten seconds into a freeze, with no seal near it,
while moves that took 53 ms at the median were taking 344 to 608. [failover-times.md](failover-times.md) goes on from here.
