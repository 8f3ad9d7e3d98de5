# Taking a seal back

**Problem.** Writes must go on while etcd is down. Seed 1033042 showed that they might not. Its trace: a node had been slow,
a backup gave up on its leader, the registry answered the question that precedes a seal at 10.774 s, the proposal was sent at
10.780 s, and the registry stopped at 10.781 s. All three members were alive, and waited for it from then on. A proposal
that gets no answer may land at any later time, and it says where the log ends.

[Planned moves](moves-without-a-seal.md) avoid this by proposing no end, and taking over the old leader's whole log. That cannot
be the answer to a suspicion, since the old leader may really be dead.

## Options

Only the last was built. The rest were reasoned, and each fell to a counter-example.

| Option | Why not |
|---|---|
| Hand over without a seal when a backup is suspected | It works, but not for a suspected leader, which is this seed's case |
| Propose no end; the new leader takes the longest of its members' logs | A member that restarts on another disk image may hold an entry that the new leader never saw. It must drop that if the epoch has begun and keep it if not, and its disk cannot say which |
| Propose no end; the new leader picks one, and the others cut to it | Logs would shrink within an epoch, and competing recoveries rely on their only growing |
| All three agree that the proposal is the next epoch, and enter it | Both backups usually propose, and not always the same. Executors could not learn of the new leader |
| An epoch in between that the registry never sees | After a power cut the disks are ahead of the registry, which looks like a restored backup and needs an operator |
| **Overtake the proposal** | Built (`a38edcb`) |

An end now has two times: the last entry, and the highest time that the leader could have stamped. A log with an entry above the
second proves that the epoch went on after the proposal, with its newcomers, and is kept whole. So the leader gets both backups to
unseal, enlists every proposed newcomer, has a higher reservation synced, and stamps a blank entry. The argument is in
`crates/ledger/src/unseal.rs`. An ordinary failover is as it was, and the disk format is the same: the reservation serves
as the promise that a consensus protocol would write down, and the entry as its decision. A planned move turned out to be an end
that is overtaken from the first, so the two share their code.

**Wrong guess.** We had written that a suspected leader would need a vote kept on disk. It needs no new field there.

**The price.** Until the registry is back, the ledger needs its proposed newcomers too, and waits for their syncs. If one of them
dies meanwhile, it stops. That is why a member still asks whether the registry answers before it seals.

## Evidence

The window was hit by 1 of 200,000 seeds. A new trial aims at it: it freezes a member until a replacement is proposed, and then stops the
registry or slows it by up to 1.5 s each way. With the reprieve switched off, 11 of the first 86 seeds failed; with it, none of 1,000.

`crates/ledger/tests/ledgers/reprieves.rs` scripts the races, and a seeded family puts faults around the plea and the landing; 2,000 more of
its seeds passed. With one part taken out at a time:

| Taken out | Scripts that failed, of 5 | Seeded runs that failed, of 200 |
|---|--:|--:|
| The whole reprieve | 4 | 0 (they demand no service while proposals are held) |
| Newcomers as guests | 1 | 19 |
| Keeping an overtaken log whole | 2 | 189 |
| A new leader's check of its reservation | 1 | 2 |
| A backup's check of the terms | 0 | 4 |
| A restarted member's seal being for good | 1 | 0 |
| The blank entry | 0 | 0 |

The last row was a hole in the tests: the entry in flight was always on some backup, and so within the proposed end. A script in which
only the leader has it now fails without the blank entry.
