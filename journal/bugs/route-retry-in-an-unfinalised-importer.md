# A route's retry applied twice in an importer that had not been finalised

**Found by** an independent test of the [new names of routes' receipts](../naming-a-routes-receipt.md), before any release had them.

**How it showed.** An app was moved from a cluster at level 2 to one at level 1. A stranger's retry with a guessable key was applied again there.

**The cause.** Level 1 knows such a request only by the hash that level 2 has stopped saving.

**The fix.** A line of used keys that has such a key says that it needs level 2, and an import at level 1 refuses it. Other exports are as they were.

**Tests.** `a_retry_applies_nothing_after_a_restore_or_an_import_and_another_deploy` has the export, and `a_cluster_of_424dc34a_opens_whole_before_and_after_it_is_finalised` the refusal.

**What it cost.** 424dc34a refuses such a line too, so to move an app back to it, leave `used-keys.jsonl` out.
