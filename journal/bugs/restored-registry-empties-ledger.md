# A restored registry made a ledger go on from an empty or a stale log

**How it showed.** etcd was restored from a snapshot whose three members had all left the ledger since. They went on by themselves, from an empty
log or an old one, and acknowledged writes were gone. `hence verify` could pass.

**Cause.** A node that dropped its copy kept its disk's id, and knew the later epoch only in memory. Three restarted members were believed without
asking any other node.

**Fix.** Rules 70 and 71.

- Every ledger node writes each epoch that it learns to `N.epoch`, whether it is a member or not. The file is scrubbed.
- A node that drops its copy takes a new disk id for that ledger.
- Members that have all restarted ask every ledger node (`epoch_check`), and a later epoch on any of them stops the recovery until an operator says.
- `hence ledger recover` then starts from that whole epoch, ends included, so a member that had yet to hear of it keeps its last batch. It waits
  for every node that is running, however slow. If all three members' disks are there it records no loss. A node that it did not wait for keeps its files.

**Tests.** `restores.rs` and `every_request_is_applied_once_through_a_restore_of_the_registry` in the ledger's tests. End to end, with `etcdctl` and the guide's steps: `a_restored_snapshot_whose_members_have_all_left_loses_no_write`.

**Cost.** One small file is written on every ledger node for each epoch, off the path of commits; not measured. After a restart of all three members, a ledger
waits 1 s for up to two silent nodes or a zone, and 5 s for more. It waits for an operator if a member's disk is empty or old, and the silent nodes and such members
are at least three, in two zones. `Standing` has two new fields, and `Objection` is a new step. The folder's format is as it was.

**An independent check** found two ways round this, and both are closed.

- `hence ledger recover`, run before the latest members had joined again, gave up their writes, although `hence status` could not show that they were missing. It now
  refuses without `--without-latest-members` (rule 101). One member is enough, so if that one had left in a yet later epoch which no running node or controller knows, the cluster stops when it hears of that.
- A node that was no member, and had lost its disk, counted as a witness. It is now in doubt, like a silent one (rule 103). That costs a wait for an operator if
  a member's disk is empty too and another node is silent, which makes three machines lost. A node that [has just joined](stalls-after-recovery.md) does not count. `Standing` has a new field.

The tests are `rule_101_…` and `rule_103_…` in `restores.rs`. While every node answers, no two emptied nodes and no new ones make a restart wait
(`a_restart_of_every_node_loses_nothing…`).

At first a node knew that it was emptied only until it restarted. [Its disk now says so](emptied-node-passes-for-a-witness.md).

**Found by** the independent reviews of b050f8b.
