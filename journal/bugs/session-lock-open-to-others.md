# Another user could hold the lock of `hence call`

**How it showed.** In a cluster's folder that also holds other things, and so stays open, `session.lock` had mode 644. Whoever locked it would keep every `hence call` from returning,
after its writes had been applied. `keys/` could be listed too, though not its keys read.

**Cause.** Only nodes and `hence up` set their umask, and the file was missing from the list of what `hence up` closes.

**Fix.** Commands make locks and folders for their owner alone, and the file is on that list.

**Test.** `what_later_commands_make_in_a_clusters_folder_is_closed_too`.

**Cost.** Nothing.
