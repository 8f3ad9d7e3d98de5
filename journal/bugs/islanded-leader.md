# A leader that reaches only its backups stopped the cluster

**How it showed.** An independent check cut a leader's machine off from all but those of its two backups. No gateway served for the 30 s that this lasted, and nothing failed over.

**Cause.** Only members suspect a leader, and they heard this one. Attempts reached it by detours, but streams had no such way, so stores, relays and controllers never got its closed time.

**Fix.** Streams take detours too (rule 190). A follower whose leader does not answer opens a second stream through a backup, keeps asking the leader, and drops the detour once that
answers. A leader that hears no controller still cannot trim or move, so a backup that does hear one replaces it (rule 191), and the balancer does not give it the lead back.

**Not chosen.** Replacing a leader that most followers have lost. A cut from the three stores of one range is far short of most, and followers that are themselves at fault would make
ledgers fail over without end. A detour needs no suspicion. Rule 191 compares members, so it does nothing when the controllers are the ones that are cut off.

**Tests.** `ledger/tests/ledgers/islands.rs`. The test that was expected to fail asked for a new leader where the controllers still heard the old one. That case now asks that followers keep up, and the one
without controllers asks for both.

Run again with the fix, the check that showed it found every promise kept.

An independent check ran 140 simulated histories of such cuts, one-way cuts, slow links, broken connections, kills and a registry that was down. No follower got a gap, a repeat or a record that was not
acknowledged. It added tests of writes during the cut and of a registry that is down, and found that [moves could be blocked](cut-off-backup-blocks-moves.md).

**Cost.** Followers stall for about 1.5 s when the cut begins. `Publish::Detour` is new, and `Step::Heartbeat` and `Health` have `is_cut_off`. The load of detours on a backup is not measured.
