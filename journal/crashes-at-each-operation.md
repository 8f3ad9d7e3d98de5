# Testing the store's syncs and races

**Problem.** An independent check removed the syncs of tables, of the manifest and of its folder, and compaction's guard against a
race, and all 34 tests of the store still passed. A job on the simulated disk ran whole or not at all, so nothing was ever unsynced
and no two jobs overlapped. Five of the seven syncs were in the real disk's own code, which the simulator does not run.

**Options.**

- *Intercept system calls on a real file system*, as the fault check does. It runs the real disk's code, but is slow, does not
  replay, and did not model names. Not tried again.
- *Run jobs on threads under a scheduler* such as loom's. Jobs share nothing but the version, which changes only in a commit, so
  all that matters is where one job's commit falls among the other's operations. Not tried.
- **Chosen: a hook before each operation of the simulated disk.** A crash test forks the disk there, and a race test runs the other
  job there, whole. The disk promises what POSIX does: any subset of unsynced sectors and of unsynced changes to names survives.
  Every sync moved above the traits, so the real disk has one system call for each, and no order of its own.

**What catches what.** Each was removed by itself. The tests are in `store/src/tests`.

| Removed | `crashes`: jobs | `crashes`: import | `crashes`: set aside | `races` |
|---|---|---|---|---|
| The sync of a table | fails | fails | fails | fails |
| The sync of a file of blobs | fails | fails | | fails |
| The sync of the manifest | fails | fails | fails | fails |
| The sync of the folder before the rename | fails | fails | | |
| The sync of the folder after it | fails | fails | fails | fails |
| The sync of the folder on opening | fails | fails | | |
| The sync of the folder's own name | fails | fails | fails | fails |
| Compaction's guard | | | | fails |

Staged imports have no sync of their own: they use the first five. The sync on opening shows only if a kill comes first and a
power cut after it, so each crash point is tried that way too. The five tests take about 4 s. With 150 seeds each they found no bug.

**The simulator** cuts power on the same disk. A store that loses a table copies it again, which hides a missing sync unless all
replicas lose it. So a store that reports damage where there were only crashes now fails the seed. Without the sync of data files,
13 of the first 20 seeds fail.

**Not covered.** That `RealFolder::sync` and `RealFile::finish` make their one system call. Races among three jobs.
