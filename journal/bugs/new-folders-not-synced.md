# A power cut took whole data folders

**How it showed.** An independent test of power cuts, on a file system that keeps only what POSIX promises, started nodes with `--data /var/lib/hence/node`. Every node's folder was gone afterwards. Four of five members of etcd lost theirs too.

**Cause.** Three places made folders, and each synced only as many as it had made itself, or none. etcd never syncs the name of `member`.

**Fix.** `hence_disk::sync_path` syncs a folder and all above it in its file system, at every start, whoever made them. `hence etcd` makes and syncs `member/snap`, and the folder above the log's, before etcd runs.

**Tests.** `the_whole_paths_of_a_nodes_and_of_etcds_folders_are_synced_before_they_serve`.

**Cost.** A few syncs of folders at each start.
