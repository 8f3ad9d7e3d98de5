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

## What is still open

A member that is *suspected* is still replaced by sealing, as it cannot be asked to hand anything over. If the registry
answers the question that comes before the seal, stops before the swap, and the suspect was alive after all, that ledger
waits for the registry. For a suspected backup the same handover would close this (reasoned, not built). For a suspected
leader we know no way short of a vote among the members, kept on disk.

## Evidence

`crates/ledger/tests/ledgers/moves.rs` scripts the races, and a second family of seeded runs puts faults in the middle of
moves. The simulator has a new trial: it drains a member, stops the registry within 6 ms of the proposal, breaks every
connection between ledger nodes, and demands service. 3,000 of its seeds passed, and 1,600 of each seeded family.
