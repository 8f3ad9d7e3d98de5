# A backup that was away lost the maps and code of its dates

**Who found it.** An independent test of the backup.

**How it showed.** While the storage was away, an app was deployed, written to and deleted; or 40 keys were made. The backup caught up and verified, and the dates before those were refused.

**The cause.** Writers kept only the last 32 changes of the map, and no code, which the registry deletes at once. While their storage hung they heard of none.

**The fix.** A watcher beside each writer, on a thread of its own, follows the map and holds new code until a writer reports that map as saved. A first try let code go by the time of the backup's head, and lost a deploy that came just after a commit. A restart of every controller still loses what the watchers hold, and those dates are then refused. So `hence delete` first waits for the backup, and fails if that is held up. Changes are bounded by size, and past that the newest gives way, and not the oldest.

**The test.** `a_date_before_many_changes_of_the_map…`, `nothing_is_deleted_that…` and `code_that_came_and_went…`.

**The cost.** While the backup is behind, a controller's node may hold 128 MB of maps and 512 MB of code. With a backup, a deletion begins two commits later.
