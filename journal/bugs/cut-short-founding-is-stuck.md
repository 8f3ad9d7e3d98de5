# A founding of etcd that was cut short never finished

**How it showed.** One founder was killed just as it had made its log, or the power failed then. The others waited for ever for its disk to be
empty. A review that killed members at random met it in 1 of 24 foundings, and in most that lost power at that moment. It came with
[the fix for empty disks](blank-etcd-members-vote.md).

**Cause.** Any log counted as a past, even one that listed nobody, or only processes that had gone.

**Fix.** A disk counts as empty if its log has no entry from any leader and it has no snapshot (`registry/src/etcd/wal.rs`). Such a member has
acknowledged nothing, and it comes back under a new id. A log that is not understood counts as used. Only the first member now draws up the list of
founders, so that a restart cannot leave two lists; that race was read, and not seen.

**Test.** `registry::a_founder_that_was_stopped_before_any_election_does_not_block_the_founding`. The tests of restores show that a restored member
is not taken for empty.

**Cost.** `hence etcd` reads the start of etcd's log, whose format is not ours.

**Founders that ran on** while most others restarted waited for ever too, with a list of processes that had gone. A new member now runs as a child of `hence etcd` until it answers a read,
and begins again if it exits, or hears from no leader in 15 s (rule 153). It is then restarted in the place of `hence etcd`, so that signals reach it as before. That costs each new member one
restart. The test is `registry::a_founding_that_most_members_drop_out_of_begins_again`.

**Where it waits, and says so.** A new registry needs all its members once. And if most members stop while the first leader's first entry is on only one or two disks, an operator must empty those.
To the members with empty disks, each is the same as a registry in use of which they have lost their copies, and founding again would then lose the map (`known_issue_a_founding_waits_if_only_a_minority…`).

An independent check asked a new member twice, as a script does that waits for it and then goes on. In 3 of 8 starts the second request met the restart, and failed. Until then the member
now listens for clients on a port that only `hence etcd` knows (`registry::a_new_member_takes_no_clients_before_its_restart`).
