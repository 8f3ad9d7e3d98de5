# No ledger failed over while most controllers' disks hung

**Found by** an independent test of disks. Two of three controllers' volumes stopped answering, a ledger's leader died, and no write was taken until they came back. The status blamed the registry.

**Cause.** A controller votes for a map once its write has succeeded or failed (rule 515). A hung write does neither.

**Fix.** A write that has taken 15 s counts as failed until it ends, and the status says that the disk does not answer. Commands still succeed only once most controllers have saved them.

**Test.** `controllers_whose_disks_hang_go_on_in_the_end…`.

**Cost.** The first failover waits those 15 s. The limit is long because a failover that few disks have can be undone by a power cut and a restore of etcd, and the test of rule 515 holds slow disks to that for 14 s.
