# Restored and repaired stores forgot all imports

**Found by** an independent test of the operator's commands.

**How it showed.** After `hence storage recover`, an `onlySeen` remove with a token from before an import deleted 40 of 40 imported members. And a restore of a restored cluster ran `hence import --name seed` again, which wiped later writes.

**Cause.** Imported rows have provisional stamps, which a list of imports resolves. A copy took that list from its source's manifest, and rebuilt rows have no manifest.

**Fix.** A copy also takes the list from the rows that it reads. A restore believes a map that says an import was done before the cut, for backups of clusters that an earlier build restored. As it opens, a store also takes from the map the imports that it does not list.

**Imports that the map has forgotten.** A restore needs no more: its new secret shuts out every token from before its cut. After an earlier release's repair, a token can be older than an import that the map has since forgotten, as it keeps 33. Its rows' provisional stamp still says when it began, and it counts from then. That release kept the time of its record nowhere else, so no store can know whether a token from in between saw it. Any guess either undoes the import or skips a remove that should count. An independent review pointed out that P41 allows a refusal. Stores now mark such a stamp as undated, and executors learn the time of the oldest import that the map has as done. A late write with an older token looks at the stamps, and gets `400 token_too_old` if it would cover an undated one. If its snapshot covers none, it is saved without that snapshot, as another replica may count the import from its beginning.

**Test.** `a_named_import_is_still_done_after_two_restores`, `a_late_remove_spares_what_was_imported_after_a_repair_too`, `stores_that_an_earlier_release_repaired_learn…`. The refusal is tested in parts, not on a cluster that the earlier release repaired: `an_import_whose_time_is_lost…`, `forgotten_imports_took_effect…` and `an_import_that_the_map_has_forgotten…`. The last was an expected failure that asked for the lost time, and now asks for an undated stamp.

**Cost.** A late write with a token from before the last 33 imports reads its key first. It may be refused though it did see the undated import. Executors' directory has one more field.

**That refused sound tokens.** An independent test of imports made 33 in a new cluster, and an older token's put under `ctx.uuid()` got 400, as each run had another key to read. Only an earlier release's imports can be undated, so the look is now taken only for tokens from before the last of those. Test: `many_imports_do_not_make_a_token_too_old…`.
