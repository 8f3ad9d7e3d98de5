# With `--recover-after-s`, one old image forked the cluster

**How it showed.** In an independent test one machine of five crashed during a partition, and came back from an old image on the other side. That side released itself, missed 20 barriers and took one of its own.

**Cause.** The setting released any majority of controllers, or of etcd's members, after a silence. The two silent ones had gone on with the machine that then forgot.

**Fix.** It now releases them only if those that have their disks still meet every majority when any one machine is left out (`outlasts_an_old_disk`): four of five, and never two of three.
A local cluster's registry is a file in no node's folder, and has every chosen map, so there a majority still does if that file is current.
Ledgers are unchanged: under a sound map, one of two members' disks outvotes the other.

**Not done.** Removing the setting would also have taken it from five machines with one dead, where it is safe.

**Tests.** `recover_after_lets_no_old_image_fork_the_cluster`, `recover_after_releases_a_majority_only_if_one_old_disk_could_hide_nothing`, and for etcd `with_the_setting_members_go_on_by_themselves_after_a_restart_of_everything`. The last two used to expect three of five to go on.

**Cost.** With two of five machines away, or one of three, a restart of everything waits for `hence ledger recover` despite the setting.
