# `hence up` failed on a full disk

**How it showed.** An independent test filled a stopped local cluster's disk. No node was started, and the message blamed the registry.

**Cause.** Every start wrote the map and the description again.

**Fix.** Neither is written unless it has changed. That alone left the controllers unable to store the maps of their restart, so the embedded registry now has a ballast.

**Tests.** `a_local_cluster_starts_though_its_registrys_disk_is_full`.

**Cost.** 8 MiB of disk for a local cluster.
