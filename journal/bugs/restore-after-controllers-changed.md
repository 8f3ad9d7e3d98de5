# A restore from before most controllers were replaced left the cluster down

**How it showed.** An independent test replaced the machines of three controllers of five, and restored an earlier snapshot of etcd by the guide. The new machines never joined, and nothing was served.
Their logs said to give `--take-over`, which does nothing for a new name. `hence status` said to start controllers that no longer existed. No data was lost.

**Cause.** The restored council is mostly machines that are gone. It takes most of the council to let a controller in, and a machine's storage waits with its controller.

**What changed.** The log, `hence status` and the guide now give the way out: an empty stand-in under each old controller's name, with `--take-over`, which is drained afterwards.

**Tests.** `stand_ins_bring_back_a_restored_cluster_whose_controllers_have_mostly_been_replaced`, and the same with `all`, on real processes.

**Cost.** None. No format or message changed.

**Still open.** It takes an operator: `known_issue_controllers_that_replaced_most_of_a_snapshots_do_not_join_again_by_themselves`.
The controllers that are left see the same as in a partition, where the others may be granting leases. To let new ones in would then make a second majority, and barriers could be missed.
A new machine's folder could keep the later council as proof that the old ones had left. That was not tried.

An independent test attacked the way out on real processes.
