# A new controller made running stores delete their rows

**How it showed.** etcd's data was gone, and a controller started on an empty folder. It founded a new cluster, the running nodes took its map,
and once three empty stores had joined, the old ones deleted all their rows as strays.

**Cause.** A node checked whose map it had only as it started, and only a controller's own disk kept it from founding.

**Fix** (rule 76).

- Each copy of the cluster's folder notes the **founding** that it has met, a hash of the map's secret. Such a copy founds nothing, nor does any
  node of a local cluster.
- A copy from before the first start cannot know better, and does found a cluster. But every connection's greeting has the founding, so neither
  maps nor pulses pass between the two. Executors are told it by their agent. A node goes by its own data before the folder's note.
- A running controller takes no other founding's map from the registry, and an empty registry is an error to it.
- `hence status` says that the map is lost, with either copy of the folder, and a node that restarts no longer advises only a new folder.

Halting a node that is sent another map would have left pulses, which say how far to trim, and would let any stray controller stop a cluster.

**Tests.** `identity::a_folder_that_has_met_its_cluster_founds_no_other`, `running_nodes_do_not_follow_…` and `a_controller_says_…`.

**Cost.** The greeting is 16 bytes longer, and of version 3. The folder has a new file, `founding.json`; an older one counts as having met its
cluster if it has `controllers.json`.

**Found by** the independent reviews of b050f8b.
