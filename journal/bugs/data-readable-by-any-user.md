# Any user of the machine could read every app's data

**How it showed.** Ledgers' logs and stores' tables had mode 644. Any user could also hold the locks that failovers and `hence up` wait for,
and by default speak to a local cluster's nodes as a member.

**Cause.** Only keys and the map were written privately, and TLS was an option.

**Fix.** Nodes and `hence up` run with a umask of 077. A node closes its own folder, and `hence up` and `hence init` all that a cluster keeps in
its folder, so older files are covered too. The folder itself is closed unless it holds other things, as with `--dir .`; for that reason
commands take turns by a file, and no longer lock the folder. A local cluster always has credentials, and its nodes do not start without them.

**Test.** `strangers::a_local_cluster_is_closed_to_other_users_also_if_it_was_made_open`.

**Cost.** A local cluster now encrypts what crosses between its nodes, as one on many machines always did. In two pairs of runs of Murmurline
at 1,500 requests/s, on a busy machine, the cluster took 1% and 15% more CPU with TLS than without.
A tool that speaks to nodes needs the credentials, as `scenario` now does, and a backup must run as the node's user.

**Found by** the independent reviews of b050f8b.
