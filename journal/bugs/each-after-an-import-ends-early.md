# `hence each` ended early after an import

**How it showed.** In an independent test of migrations, it exited 0 with 15 of 20 ids done, while five jobs were still throwing.

**Cause.** A run's note is not exported, so its count of earlier runs is zero again. `Note::walk` then differs from that of the imported jobs, and the command does not see them.

**Fix.** A job's id names only its family and function, as an earlier run has no jobs left. The command also passed over jobs that were dated far ahead of its own clock. It now searches each bucket to its end.

**Test.** `a_second_run_that_is_imported_unfinished_is_waited_for`.

**Cost.** The command reads all of the app's waiting jobs once.
