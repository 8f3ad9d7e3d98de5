# Restored and repaired stores forgot all imports

**Found by** an independent test of the operator's commands.

**How it showed.** After `hence storage recover`, an `onlySeen` remove with a token from before an import deleted 40 of 40 imported members. And a restore of a restored cluster ran `hence import --name seed` again, which wiped later writes.

**Cause.** Imported rows have provisional stamps, which a list of imports resolves. A copy took that list from its source's manifest, and rebuilt rows have no manifest.

**Fix.** A copy also takes the list from the rows that it reads. A restore believes a map that says an import was done before the cut, for backups of clusters that an earlier build restored. As it opens, a store also takes from the map the imports that it does not list.

**What is left.** A restore needs no more: its new secret shuts out every token from before its cut. After an earlier release's repair, a token can be older than an import that the map has since forgotten, as it keeps 33. Its rows' provisional stamp still says when it began, and it counts from then. That release kept the time of its record nowhere else, so no store can know whether a token from in between saw it. An independent review pointed out a fix that has not been tried: give `token_too_old` to tokens from between that beginning and the next known import's. Any guess either undoes the import or skips a remove that should count.

**Test.** `a_named_import_is_still_done_after_two_restores`, `a_late_remove_spares_what_was_imported_after_a_repair_too`, `stores_that_an_earlier_release_repaired_learn…`.

**Cost.** None.
