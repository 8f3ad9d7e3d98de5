# A copy of a cluster took over the original's backup

**How it showed.** [An independent check](../runs/backups-and-exports.md#still-open) copied a local cluster's folder, and started the copy first, on another port.
The copy went on with the backup, and the original added nothing more. A restore gave the copy's state.

**The cause.** The backup's target is in the map, and a backup knows its cluster by the map's secret. A copy has both.

**The fix.** The map names each node's folder. If those are in another folder that still holds a cluster of the same name, this one is a copy.
`hence up` then drops the target before any node starts, in the change that gives nodes their new folders, and says so. That map outranks the controllers' saved ones.
`hence node start` refuses until then. The copy also lists the backups that it begins, in `backups.json`, and `hence backup start` refuses any other.

**Not chosen.** To ask only whether the old folders exist would end a moved cluster's backup once another cluster was made in its old place.
A new secret would make the copy's nodes refuse their own data.

**That was not enough.** A copy passed for a move if it could not see the original, as on another machine. We had turned down the folder's inode, because it takes a move
to another file system for a copy. But that costs a new backup, and the other mistake costs the old one. So a new inode now makes a copy too,
unless it is at the same path on the same host. Without that exception, a folder that was put back from an archive lost its backup, and two tests failed.

**A clone of the whole machine** still passed for the original. The ledgers' logs told them apart only if the original had written since, and only while receipts lasted. Two things can tell.
A clone always begins with a cold start, which has a random id and notes where the ledgers ended. So each commit now names the latest start, and a writer goes on only from one that is in
its own history, by the test that tokens get (rule 832). The head moves every second, so that holds for an idle original too, and for good. A clone that starts before the original does is
told by its machine's ids, if it is a local cluster. Failing both, it cannot be told from a reboot: it takes the backup, and the original says so in `hence status`.

**The tests.** `a_copy_of_a_cluster_leaves_the_originals_backup_alone`, `a_copy_that_cannot_see…` and `a_moved_cluster_goes_on_backing_up`, and the two in `clones.rs`, from end to end.
