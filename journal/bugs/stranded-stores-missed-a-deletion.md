# Stranded stores missed a deletion

**Found by** reading the code, after `nothing_is_deleted_until_every_store_has_kept_its_files` had once failed with "some are lost still", on a crowded host. No store had been restarted then. That run's logs are gone.

**Cause.** A store whose rows are too old for the ledgers opens its disk again every `repair_after`. Each time it then followed the ledgers from the present. So it dropped a deletion that it had yet to receive, or to find room for. Stores that were stranded together do this together.

**Fix.** The new replica inherits the frontier of the old, and follows from there if the ledgers still have that. It costs nothing.

**Test.** `stranded_stores_miss_no_deletion_while_they_open_their_disks_again`.
