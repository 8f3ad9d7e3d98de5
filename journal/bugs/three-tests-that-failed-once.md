# Three tests that failed on the last code

Each failed once in the whole test command. All three were mended in the test.

| Test | Cause | Now |
|---|---|---|
| `a_cleared_key_of_any_kind…` | It gave `clear` empty options, which 073c3f1a refuses on purpose | It gives none |
| `a_request_leaves_once…` | A gateway logs one failed send of a burst. A 307 overtook the 503 that the test looks for | It sends the second after the first has been tried again |
| `old_objects_expire…` | It asked for the backup's window as soon as the old images had gone. The writer reports only after removing them | It waits for the report |

The last cause was found by reading: nine more runs of the old test passed. So `hence backup status` can show an earliest date that has just expired. The window that a restore reads is stored before anything is removed.
