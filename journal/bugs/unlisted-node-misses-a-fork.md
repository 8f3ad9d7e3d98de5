# A node that the map had long lacked could not find a fork

**How it showed.** A ledger forked, and the nodes that knew better were removed from the map. After 16 restarts of the cluster they joined again. Nothing
was said, and their logs were cut.

**Cause.** An epoch names only its last 16 branches unless a node of the map is away, so the one at which the two had parted was gone.

**Fix** (rule 131). An epoch also keeps, for good, the first branch and each that was begun on less than the word of every node: with one silent or a member
harmed in the roll call, or by an operator. Ledger nodes and stores compare those too.

To keep every branch would let a storm of failovers take the map past etcd's limit. Any other branch is a fork only if every node of the map has gone back without a trace, or
if one member was frozen and two went back; those are still found for 16 branches, and for as long as a node of the map is away.

**Test.** `rule_131_a_fork_is_found_by_a_node_that_the_map_has_lacked_for_many_branches`.

**A fork that raised no doubt.** An independent check made one, with every node of the map back from an image. It was found after 14 more restarts, and missed after 20.
We first thought that only a map with every branch could do better, as that restart is like any other. But the other side can leave the sign. A node that the images' map lacks has a higher id than any in it,
so an epoch whose member has a higher id than all before it now adds a branch that is kept for good (rule 263). The log that goes on lacks that one, however long ago they parted.
The test is `rule_263_a_fork_that_raised_no_doubt_is_found_by_later_members_after_many_branches`.

**What stays.** The limit still holds if no node that joined since the images was a member of any ledger, or if it took an older node's name and id
(`known_issue_a_fork_that_only_bystanders_know_of_is_missed_after_16_branches`). A branch for every join would cover those, but would grow with the joins times the ledgers, and a map has a bound.
Nor can a node that is older than every kept branch be taken for a fork: one that was merely removed long ago would stop the cluster. Ledger nodes could keep every branch on their disks, and be asked. That was not tried.

**Cost.** Two new fields in `Epoch`, and one in the appendix of a store's manifest. The map grows by 45 bytes a ledger, before compression, with each such restart,
and each time that the ledger takes a newer node than it has ever had.
