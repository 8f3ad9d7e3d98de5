# Running nodes lost controllers that had all moved

**How it showed.** All five controllers were restarted at new addresses. Every other node ran on, and the cluster served nothing until each was restarted too; `hence status` called them down.
The same befell a cluster whose only controller moved, and a gateway that was cut off while the controllers moved one by one.

**The cause.** A running node learned where the controllers are only from the controllers that it knew.

**The fix** (rule 154). A role that has had no pulse for 2 s asks its process, which reads the registry. If that has a later map than the role's, the role sends its heartbeats to the controllers
listed there, and they send it the map as usual. Having controllers call the nodes that are down was rejected: a fleet may have thousands switched off, and a cache server takes no map from a caller.

**Test.** `machines::running_nodes_find_their_controllers_when_all_of_those_have_moved`.

**What it cost.** While no controller is heard, a fleet asks etcd for the map's version up to 100 times a second. So in a fleet of 3,000 it takes up to half a minute. No format or message changed.

An independent check moved three controllers at once under a running gateway, and founded another cluster of the same name in the same etcd, at a higher version. The gateway found
the first and never dialled the second. A node that runs through a restore of etcd does not look at the restored map until its version passes the lost one's, so restart it, as the guide says.
