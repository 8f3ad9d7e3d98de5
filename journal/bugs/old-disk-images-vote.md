# Two machines that returned from old images took the cluster back in time

**How it showed.** Of five machines, one went down and the ledger went on without it. Then all lost power, and its two fellow members came back from old images of
their disks, etcd's included. Those three were most of etcd, and all of an old epoch. They went on without a word, and the writes stayed lost when the others booted.

**Cause.** Three restarted members were believed if one had its disk, and nothing compared a returning node's history with the registry's.

**What cannot be done.** Suppose that the images were made at the moment that the first machine stopped. The three then hold exactly what they would after a loss
of power from which the other two never return, and in that case they must go on. No rule can tell the two apart. Waiting for more nodes at every restart
would break the promise of progress without any two machines. Nor does any other witness help: the three machines may be most of the controllers too, a wall clock
cannot tell an image from a long outage, and an image of a running machine has every byte that a loss of power leaves.
`known_issue_two_images_made_as_the_third_member_stopped_pass_for_a_loss_of_power` shows it.

**Prevented in every other case** (rule 70). A leader renews its reservation several times a second, one batch at a time, so members that stopped together differ by at most
one reservation. Each says which was its last but one. A member that lacks that has an old disk, and counts as silent in the roll call. The ledger goes on only if the silent nodes
could not have made an epoch between them, which holds whenever two machines or a zone are all that is lost.

**Otherwise it stops** (rule 72). Each recovery that could fork the log begins a *branch*, and an epoch names the last 16, and more while a node is away (rule 102). A node whose own epoch is on another
branch takes no part, keeps its files, and tells the members, who seal the epoch. Controllers grant no leases, move no ranges and let no store drop stray rows. `hence status` says that the ledger has forked. `hence ledger recover` goes on with
the registry's branch, and the other's files are set aside.

**Tests.** `rule_70_two_old_disks_wait_for_the_nodes_that_know_better`, `rule_70_a_member_that_was_only_frozen_does_not_go_on_with_two_old_disks` and
`rule_72_a_node_from_another_branch_stops_the_ledger_and_keeps_its_files`; for controllers, `rule_72_no_lease_is_granted_while_a_ledger_has_forked`.

**Cost.** See [the restored registry](restored-registry-empties-ledger.md). Epochs in the map have a new field, of about 700 bytes. While a node is down and not removed, that grows by 45 bytes with each restart of the whole cluster.

**An independent check** found that a fork went unnoticed after 16 restarts, and after a `hence ledger recover` that was run for another reason. Branches are now dropped only when every
node is heard, and an epoch names those that an operator was told of and gave up. The tests are `rule_102_…` and `rule_72_a_recovery_for_another_reason_…`.

It also found that a store from the other branch folded the registry's into its rows, or had them replaced, unless the ledger beside it had loaded and objected first. A store now
keeps each ledger's branches in its manifest's appendix. If they have diverged it stays closed, and objects by itself. After `hence ledger recover` it sets its folder aside, once other stores
have every range. The test is `rule_72_a_store_from_another_branch_…`. `Pulse` has a new field.

**Not covered.** etcd itself still goes back, so deploys, keys and revocations since then are undone, as after a restore.
If some range is only on stores that knew the other branch, all such stores keep their rows after `hence ledger recover`, as to drop them would lose older keys too. The command then
[picks one replica's](fork-leaves-replicas-apart.md). The two branches cannot be compared by time, so the settling of a loss (rule 92) does not serve.
