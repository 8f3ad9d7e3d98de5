# Removing a controller stopped all service

**How it showed.** With one controller of three dead, `hence node remove` of a live one succeeded, and every call got 503.

**The cause.** Only the removal of the last controller was refused.

**The fix.** Any edit that takes a controller away, also a join without that role, needs most of those that would be left to be up.

**Test.** `no_removal_leaves_most_controllers_down`.

**What it cost.** Nothing.

An independent check removed the only serving node, which succeeded. A local cluster then served nothing for good, as it cannot be given another. The last gateway, relay or agent that is up
is now kept, and in a local cluster the last gateway or agent even if it is down. The tests are `the_last_agent_or_gateway_that_is_up_is_not_removed` and `a_local_cluster_keeps_its_last_serving_node_even_if_that_is_down`.
It also found that a gateway which is removed while it runs goes on taking calls, and that a revocation did not wait for it. Edits now wait for every gateway that is heard
(`a_revocation_waits_for_a_gateway_that_runs_though_the_map_does_not_list_it`).

An independent check removed a running gateway, moved the only controller, and then made and revoked ten keys. That gateway refused each as soon as its revocation had succeeded.
