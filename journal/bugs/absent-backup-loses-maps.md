# A backup that was away lost the maps and code of its dates

**Who found it.** An independent test of the backup.

**How it showed.** While the storage was away, an app was deployed, written to and deleted; or 40 keys were made. The backup caught up and verified, and the dates before those were refused.

**The cause.** Writers kept only the last 32 changes of the map, and no code, which the registry deletes at once.

**The fix.** Every writer, at work or not, fetches newly deployed code and holds it until the backup is past it. Changes are bounded by size, and past that the newest gives way, and not the oldest.

**The test.** `a_date_before_many_changes_of_the_map…` and `code_that_came_and_went…`.

**The cost.** While the backup is behind, a controller's node may hold 128 MB of maps and 512 MB of code.
