# A failed `verify` exited with 0

**How it showed.** With a store dead, `hence verify` exited with 0 if its output was a closed pipe or a full disk.

**Cause.** `print` ended the process with 0 on any error, so that `head` would cause no complaint. Any command could so stop half way.

**Fix.** It exits with 141 for a closed pipe, as other programs do, and otherwise with 1. Reading the other commands found five more:

| Command | It used to | Now |
|---|---|---|
| `rollback` | Say that it went back, when another command had changed the app and it did nothing | Fails |
| `logs APP` | Leave out the lines of an agent that was slow | Asks again, and fails after 20 s |
| `storage add` | Succeed after 5 s, whether or not the nodes had joined | Waits for them |
| `down` | Succeed if the processes were in another pid namespace | Fails |
| `storage drain A B` | Not say that A was left draining when B was refused | Says so |

**Tests.** `exit_statuses.rs`. An independent check added those of `rollback`, `storage add` and `down`. It noted that
`logs APP` still succeeded without the lines of an agent that the controllers count as down. That now prints the lines that it has, and fails with the names of those
machines (`logs_that_lack_a_machines_lines_do_not_succeed`), until they are back or removed.

**Cost.** Under `set -o pipefail`, `hence logs | head` can now fail.

**Found by** the independent reviews of b050f8b.
