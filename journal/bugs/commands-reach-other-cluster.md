# Commands for one cluster acted on another

**How it showed.** Two local clusters had one port, and the first was down. Its commands changed the second, and `hence storage drain` then
deleted the first one's folders, which had not been drained.

**Cause.** Nothing said which cluster a connection was for.

**Fix** (rule 76). The greeting names the cluster, over TCP and Unix sockets alike, for nodes, executors and commands. A local cluster's name
includes its folder's path, since a copy of the folder has the same credentials and map but data of its own. For that reason too, `hence up`
refuses a copy whose map in etcd still belongs to the original.

TLS alone would have kept two clusters apart, but not a folder and its copy.

**Tests.** `identity::commands_for_a_cluster_that_is_down_do_not_reach_another_on_its_port`, and in `net`,
`another_cluster_is_not_heard_even_with_the_same_certificate`.

**Cost.** The greeting changed. A local cluster whose folder is moved while it runs answers no command but `hence down`.

**Found by** the independent reviews of b050f8b.
