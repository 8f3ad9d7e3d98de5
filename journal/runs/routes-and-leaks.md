# Checks of routes and of the fixes to leaks

These were run by the changes' author. No independent record under faults has been made of this code.

`.ci/run` at 643f62ab failed 14 tests of 2,378, with builds running beside it.

| Tests | Cause |
|---|---|
| 12, of restores, lost ledgers and seeds | The eight on real processes got 410, as [backups withheld outcomes](../bugs/backup-confirms-password-guesses.md). That was taken back. The seeds' failures were not read |
| `stored::apps::its_backup_is_restored_whole` | After a restore had ended, the command read a map that still had it under way, and called it interrupted. It now asks the registry. The race has no test of its own |
| `a_counters_id_is_refused_if_the_callees_are_too_much_for_one_run` | A counter's id passed the trials. That is a form of the known loss with slow callees, probably brought on by the busy machine. It is unchanged |

Seven tests were changed to expect the new behaviour, of which only three [have been read independently](stored-data-and-two-limits.md): those of kept files, of a log that has lost its end, of an earlier release's named import (two), of a deletion's kept files, of secrets in logs, and of an unreadable issuer. The store's tests of sifting went with it.
