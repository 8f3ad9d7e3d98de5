# `hence up` waited for nodes that only a restored registry listed

**How it showed.** An independent review found it by reading the code. A node of a local cluster was drained, and the registry restored to before that.
The cluster served, but `hence up` waited 120 s for that node and then failed. If a ledger was waiting for `hence ledger recover`, it named the node instead.

**Cause.** After starting a stopped cluster, it waited for every node in the map. A removed node is no longer in the folder's plan, so nothing starts it.

**Fix.** It waits for the nodes that it has started, which are all those of the plan, and for the cluster to serve.

**Test.** `up_does_not_wait_for_a_node_that_only_a_restored_registry_lists`.

**Cost.** None. `hence status` still suggests `hence node start` for such a node; the guide says to drain or remove it again.
