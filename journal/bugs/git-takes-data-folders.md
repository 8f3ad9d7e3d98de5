# git took a node's copy of the map

**How it showed.** By reading, after the cluster's own folder had been kept from git: a `--data` folder in a repository still gave it the map, with its secrets.

**Cause.** Only `--dir` had a `.gitignore`.

**Fix.** `hence join` and `hence etcd` write one too.

**Tests.** `git_takes_no_map_or_data_from_the_folder_of_a_node_or_of_etcd`.

**Cost.** None.
