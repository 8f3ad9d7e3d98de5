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

**Where it waits, and says so.** A new registry needs all its members once.

**A leader's entry on a minority.** If most members stopped before the first leader's first entry reached them, the rest waited for ever with a log that counted as used. A member now gives up a log in which no client has written a key,
once half of the members say that their disks are empty. Those never vote under their old ids, so that etcd can have no majority again, and the log holds nothing to lose. A log with any key is kept, as before.
The tests are `a_founding_begins_again_if_only_a_minority_has_heard_its_first_leader` and `a_restarted_member_beside_empty_disks_founds_again_only_if_it_has_no_keys`.
They replace an expected failure whose first member had finished its first start, which no member can do before a majority has that entry. Such a member, beside two disks that are really lost, must still be restarted.
Counting every log without keys as empty was turned down: the first key, on one disk alone, would then block a restart.

An independent check asked a new member twice, as a script does that waits for it and then goes on. In 3 of 8 starts the second request met the restart, and failed. Until then the member
now listens for clients on a port that only `hence etcd` knows (`registry::a_new_member_takes_no_clients_before_its_restart`).
