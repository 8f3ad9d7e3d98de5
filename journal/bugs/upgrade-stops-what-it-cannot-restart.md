# An upgrade stopped a cluster that it could not start

**How it showed.** In an independent test of the operator's tools, one controller's disk was read-only. The upgrade stopped every node, and the rest then waited for that one. In another, `--check` found no code on a storage machine while etcd was away.

**Cause.** The check only read folders, and took code from controllers' copies alone.

**Fix.** It writes and syncs a nameless file in each folder that a node writes, and reads both kinds of copy.

**Tests.** `a_read_only_folder_leaves_the_cluster_serving`, `the_check_finds_code_in_a_storage_nodes_folder`.

**Cost.** Up to five syncs a node. The check needs to be able to write.
