# `hence storage recover` stopped all reads on full disks

**How it showed.** With an id lost and the disks full, the command exited with 0, and no key could be read from then on.

**Cause.** A store's frontier stood before the discard until a fold had fitted. The command took a fold under way for success.

**Fix.** A discard now writes only the manifest, for which the ballast keeps room, and the frontier goes on. The command waits until a
replica has synced each range past the record, and says that this needs room.

**What stays.** An import's record still needs a fold, as its rows must lie over all earlier records. If every replica's disk fills between the
vote and the record, reads wait until there is room: `known_issue_an_import_that_commits_on_full_disks_stops_reads`. A cure needs a history whose
older part is in memory and whose newer part is on the disk. That was not tried.

**Test.** `a_discard_on_full_disks_leaves_other_keys_readable`.

**Cost.** None measured.
