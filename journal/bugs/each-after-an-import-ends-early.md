# `hence each` ended early after an import

**How it showed.** In an independent test of migrations, it exited 0 with 15 of 20 ids done, while five jobs were still throwing.

**Cause.** A run's note is not exported, so its count of earlier runs is zero again. `Note::walk` then differs from that of the imported jobs, and the command does not see them.

It is open, and no fix has been tried.
