# Two lost members of etcd could not be replaced

**How it showed.** etcd adds no member while another is down, so both had to be removed. The first new one then ended with "member count is
unequal", and the registry was left one failure from losing its majority.

**Cause.** `hence etcd` always named all five members in `--initial-cluster`.

**Fix.** A member with an empty disk [has itself replaced](blank-etcd-members-vote.md), and takes the list from etcd's answer. That needs no
operator and no flag, so `deploy/machine` does it too. Removing and adding by hand first does no harm.

**Tests.** `registry::two_members_that_an_operator_has_removed_come_back_one_by_one`, and the end of `two_empty_disks_and_a_stale_one_are_no_majority`.

**Cost.** None measured. The second member waits five seconds for the first, as etcd demands. A replacement still needs the old machine's name or
address, which the certificate lists.

An independent check emptied two members, booted all five in random orders, and killed a replacement as it made its log. All of 16 runs ended with five members.

It then found a race, which failed `two_empty_disks_and_a_stale_one_are_no_majority` now and then. Two members can be added at once, and the first one's list
is then out of date, so its etcd ended with "member count is unequal". By the code, it could also have taken its old id from a member that was behind. A replacement
now waits until all the members that answer have one list, with its new id. That costs a fifth of a second. No test forces the race.

The test still failed about once in a hundred runs, and a second check traced that. Two members that had been added at once then started at once, and both hung
for good. Their stacks showed each in etcd's `getVersion`, which has no time limit, asking the other, which listened but did not yet answer. Such members now start in
the order of their addresses (`registry::of_two_members_that_were_added_at_once_the_second_lets_the_first_start`). If the first never starts, the second loses 30 s.

The two could still meet if the first was held up for longer than that, and the first's etcd could still end with "member count is unequal" if the second addition came late.
Either now only makes the member [begin again](cut-short-founding-is-stuck.md) (rule 153), as `registry::a_replacement_whose_etcd_hangs_is_made_again` shows. One that exits five times gives up.

An independent check started only one of two members that had lost their disks. It said that it waited for most members, though most were up: the refused connection to the other had hidden
etcd's own reason, and so the remedy. That reason is now kept (`a_member_that_is_down_does_not_hide_why_the_others_add_none`).

**Found by** the independent reviews of b050f8b.
