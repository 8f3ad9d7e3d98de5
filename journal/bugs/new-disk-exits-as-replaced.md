# A node on a new disk took its own tenure for another's

**Found by** an independent test of power cuts. A node started on an empty disk while the controllers were paused, and again while etcd was down. It exited when etcd returned.

**Cause.** Only etcd had its new tenure. The second start ran under the controllers' lower one, and saved that.

**Fix.** A folder runs under the tenure that it holds, if that is above the map's.

**Test.** `a_new_folder_keeps_the_tenure_that_only_etcd_knows_of`.

**Cost.** None.
