# `git add .` staged a cluster's secrets

**Found by** an independent test of the tutorial.

**How it showed.** In a repository, the tutorial's commands and `git add .` staged private keys, the app's key and a secret.

**Cause.** The only `.gitignore` was the one that `hence new` writes in the app's folder, and `.hence` lies beside that.

**Fix.** Whatever makes or starts a cluster's folder adds its entries to a `.gitignore` there. They are named one by one, as `--dir` may be a project's own folder. What git tracks already stays tracked.

**Test.** `git_takes_nothing_of_a_cluster_and_all_else_in_its_folder`.

**Cost.** One more file.
