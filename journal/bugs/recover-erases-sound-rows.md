# `hence storage recover` erased sound rows unasked

**How it showed.** Three stores each lost two sectors of a different small table. The command, with no flag, emptied 98 of 100 older keys.

**Cause.** Its guard knew only of tables that do not open. A lost piece of index costs its whole span too. So do a lost manifest, and
rows that are too old to bring up to date.

**Fix** (rule 90). A store names the tables that have lost a piece of index as it names those that do not open. It also reports each
missing span in which it has an old folder, or rows that it has not found to be all damaged. The command refuses if either touches what is
lost, unless it is given `--without-missing-files`. Replicas that were all started on empty folders need no flag, as before.

**An independent check** found that the first fix asked only about spans wider than an id, so one bad value still cost its id's other
keys unasked. A reread now looks round the damaged blocks for any value of those ids.

**With the flag** the whole id still went. Now the command saves a [salvage](range-lost-with-one-store.md) (rule 141). The chosen store
keeps each key whose rows it can read in every run, down to one that hides the older. The index says at which key each of an id's blocks
ends, so a key that a damaged block may have had is given up, and nothing comes back from under it. Those keys alone get the replay from the
ledgers' trim. Keys are not combined from several stores, which is why the flag is still asked for.

**A second check** found that with the flag, a table of over 2,048 listed ids that every store lacked cost all the rest of its span. Stores now report that rest as
`Missing::untold`, and the command gives up the listed ids in passes (rule 147). On real processes 7,000 ids took 8 s, and no sampled sound key changed.
Until then the rest cannot be read (`known_issue_a_large_table_that_every_store_lacks_keeps_other_ids_from_being_read`), as telling all ids apart at once
[made the manifest too large](different-tables-missing.md).

It also traced a refusal in `hence-check` (seed 696744) that had no ground. A replaced replica is sent no imports, so after one its rows are of no use. It stays on as
`leaving` while its successors are damaged, and reported those rows as perhaps sound. It now drops them at the import, for which all three successors have voted.

**Tests.** `rule_147_giving_up_a_large_table_that_every_store_lacks_erases_no_other_id`, `a_former_replica_that_missed_an_import_is_not_said_to_have_sound_rows`,
`the_span_of_a_lost_piece_of_index_is_given_up_only_if_asked`, `rows_whose_manifests_are_lost_are_not_given_up_unasked`,
`the_sound_rows_of_a_lost_id_are_given_up_only_if_asked`, `a_lost_id_is_said_to_have_sound_rows_just_if_it_has`,
`rule_141_a_lost_id_keeps_its_sound_keys` and `a_salvaged_id_has_each_write_once_and_no_value_from_under_a_damaged_one`.

**Cost.** A store's heartbeat has two more lists. The flag is also asked for where the sound value is an overwritten one.
