# `hence storage recover` stopped all reads on full disks

**How it showed.** With an id lost and the disks full, the command exited with 0, and no key could be read from then on.

**Cause.** A store's frontier stood before the discard until a fold had fitted. The command took a fold under way for success.

**Fix.** A discard now writes only the manifest, for which the ballast keeps room, and the frontier goes on. The command waits until a
replica has synced each range past the record, and says that this needs room.

**An import's record** did the same, as its rows must lie over a fold of all earlier records. An independent check fixed that (rule 145): if the fold does not
fit, the store makes it in memory too, and serves reads from that until there is room. Reads pause for about a second first, and again while the store then catches up. Like any
store that cannot fold, it stops once the records fill its memory, and it stops at the next bulk record. Tests: `an_import_that_commits_on_full_disks_leaves_keys_readable`
and `rule_145_…`. It was not run on real disks.

**Test.** `a_discard_on_full_disks_leaves_other_keys_readable`.

**Cost.** None measured.

**An independent check** filled three real disks during each of six imports, and killed a store in three of them. Reads went on with the new values, and the replicas were alike once there was room.
