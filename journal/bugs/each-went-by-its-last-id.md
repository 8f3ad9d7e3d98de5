# An unfinished `hence each` skipped ids, or ran them twice

**Found by** independent tests of [the fix to interrupted runs](interrupted-each-ran-twice.md). The next command left out ids that had come since, and all of a deleted family's successor. After an export and import it ran ids twice.

**Cause.** A walk kept only its last id, in a note that was neither exported nor deleted.

**Fix.** Each step adds hashes of its ids to a log among the app's jobs, which the last step clears, as does the family's deletion. A command schedules the ids that the log lacks.

**Tests.** `an_unfinished_run_takes_in_new_ids_even_after_an_export`, `an_unfinished_run_says_nothing_of_a_deleted_familys_successor`.

**Cost.** For each id, 39 bytes in the stores until the run ends, and about 30 in the command's memory.
