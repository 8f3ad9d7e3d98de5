# An import after a family's deletion did nothing

**Found by** an independent test of [the fix to resumed imports](resumed-import-wiped-later-writes.md). After `hence delete --family`, the same file exited 0 and imported nothing. That fix also missed a repeat after 32 other imports, or as many reruns.

**Cause.** Only an app's deletion made the map forget its imports, and the map has room for few.

**Fix.** Lines whose families have all been deleted since are no repeat. If only some have, the command fails: forgetting the import would undo later writes to the others. It also fails after a deploy that let one of them lose data, and after `storage delete`. Before an import begins, those that the map may soon drop are written to hidden keys of their apps.

**Tests.** `lines_of_a_deleted_family_are_imported_again…`, `a_repeat_is_known_after_the_map_has_forgotten_it`.

**Cost.** From a cluster's 18th import on, each takes a few more records and a read, and leaves about three small keys.

**After an upgrade.** An independent test of the upgrade got the same exit 0 when 929ce747 had made both the import and the deletion, as that noted none of the above. The first import of this release now notes the time of the earlier one's last, and forgets its app if that has been deleted.
Any other repeat of it fails until it has `--again`, even if nothing was deleted. A named one is still said to be done, as that release promised: nothing tells it from an intact one, and to refuse both would break every script that seeds by name. That stays open (`known_issue_a_named_import_that_an_earlier…`). Test: `an_earlier_releases_import_is_not_taken_for_intact`.

**Since then** the named one is refused too. A script that seeds by name fails loudly once, where it could have been told that lost data was there. The check moved to the one function that both kinds of repeat pass through.
