# An index of level 1 stayed wrong after finalising

**Found by** an independent test of the upgrade from 424dc34a.

**How it showed.** At level 1 a deploy changed a helper on `String.prototype` that an index used, and built nothing, as is known. But the pages lacked older records for good: neither finalising nor another deploy mended them.
And after finalising, a rollback between two such deploys built nothing either.

**The cause.** A manifest of level 1 has no [reach](../what-an-index-can-read.md). A deploy walked the live code in its place, and so took the index for built by that code. A rollback compared only manifests.

**The fix.** `hence upgrade finalise` runs a build's calls over every such index without closing it. Entries are a superset, so adding them is safe at any time, and sweeps remove the dead ones. A stopped app's indexes are closed, and built when it starts. So is one whose function refuses a record.
A rollback walks both codes, and builds an index that differs.

| Turned down | Why |
|---|---|
| Build each such index at the first deploy after finalising | Every app's pages would be refused for a build's time, though few are wrong |
| Do that only if the earlier deploys differ | The map keeps only five, and none that was rolled back or pruned |

**The test.** `a_change_that_level_1_has_missed_is_mended_by_finalising…`.

**The cost.** Finalising takes as long as building every index, and needs a way to a gateway. So does the restore of a backup with such indexes.
