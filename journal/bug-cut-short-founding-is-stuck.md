# A founding of etcd that was cut short never finished

**How it showed.** One founder was killed just as it had made its log, or the power failed then. The others waited for ever for its disk to be
empty. A review that killed members at random met it in 1 of 24 foundings, and in most that lost power at that moment. It came with
[the fix for empty disks](bug-blank-etcd-members-vote.md).

**Cause.** Any log counted as a past, even one that listed nobody, or only processes that had gone.

**Fix.** A disk counts as empty if its log has no entry from any leader and it has no snapshot (`registry/src/etcd/wal.rs`). Such a member has
acknowledged nothing, and it comes back under a new id. A log that is not understood counts as used. Only the first member now draws up the list of
founders, so that a restart cannot leave two lists; that race was read, and not seen.

**Test.** `registry::a_founder_that_was_stopped_before_any_election_does_not_block_the_founding`. The tests of restores show that a restored member
is not taken for empty.

**Cost.** `hence etcd` reads the start of etcd's log, whose format is not ours. An operator is still needed if most members stop while the first leader's
first entry is on only one or two disks, or if most restart while one or two founders run on. Both were read and not reproduced, so no test shows them.
