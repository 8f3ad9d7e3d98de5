# Deleted apps filled the map

**Found by** an independent test of the operator's commands. After 13 apps with many long names had been deleted, etcd refused a failover.

**Cause.** Finished deletions kept their families' names for good, outside the map's limits.

**Fix.** A deploy drops all but the last 64 KiB of them, and the rest count towards the limit. The map keeps one time for those that it has dropped, and ledgers save no request's write on an older snapshot, which keeps rule 880.

**Tests.** `deleted_apps_leave_little_in_the_map`, `rule_880_holds_once_the_map_has_forgotten_the_deletion`.

**Cost.** A write of any app that is under way from before a large deletion until the next deploy is refused once.

Each deleted app's own name stayed too. Past 1,024 they are now dropped, and the highest of their counts stands for every name that is not in use, so no namespace comes twice (`names_that_are_forgotten…`).
