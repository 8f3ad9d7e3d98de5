# A node that the map had long lacked could not find a fork

**How it showed.** A ledger forked, and the nodes that knew better were removed from the map. After 16 restarts of the cluster they joined again. Nothing
was said, and their logs were cut.

**Cause.** An epoch names only its last 16 branches unless a node of the map is away, so the one at which the two had parted was gone.

**Fix** (rule 131). An epoch also keeps, for good, the first branch and each that was begun on less than the word of every node: with one silent or a member
harmed in the roll call, or by an operator. Ledger nodes and stores compare those too.

To keep every branch would let a storm of failovers take the map past etcd's limit. Any other branch is a fork only if every node of the map has gone back without a trace, or
if one member was frozen and two went back; those are still found for 16 branches, and for as long as a node of the map is away.

**Test.** `rule_131_a_fork_is_found_by_a_node_that_the_map_has_lacked_for_many_branches`.

**What stays.** An independent check made such a fork, with every node of the map back from an image. It is found after 14 more restarts, and missed after 20
(`known_issue_a_fork_that_raised_no_doubt_is_missed_after_16_branches`). To the nodes that run, that restart is like any other, so only a map that kept every branch could be sure to have it,
and a map has a bound. Nor can a node that is older than every kept branch be taken for a fork: one that was merely removed long ago would stop the cluster.

**Cost.** A new field in `Epoch` and in the appendix of a store's manifest. The map grows by 45 bytes a ledger, before compression, with each such restart.
