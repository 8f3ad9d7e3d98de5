# A snapshot from before the founding had a ledger founded again

**How it showed.** etcd was restored from before the storage nodes first joined. Three nodes that had never been members founded the ledger again, empty.

**Cause.** In epoch zero every node was sure at once, and only members kept any trace of an epoch.

**Fix.** Every ledger node keeps the latest epoch (rule 71), so any that has been in the cluster refuses. A founding needs a roll call like a recovery
(rule 70): it waits while three nodes of the map, in two zones, are silent.

**What is left.** Three nodes with empty disks that join such a map before any other cannot be told from a new cluster's. The first old node to
join then stops the ledger, and keeps its files (rule 72).

**Tests.** `rule_71_nodes_that_were_never_members_do_not_found_a_ledger_again`, `rule_70_empty_nodes_do_not_found_a_ledger_while_three_others_are_silent`
and `rule_72_a_ledger_that_was_founded_twice_stops_when_a_first_member_joins_again`.

**Cost.** A founding waits a second for a node that has joined and does not answer.
