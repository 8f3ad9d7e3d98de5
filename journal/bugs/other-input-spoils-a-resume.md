# Other input spoiled an import that it was refused for

**How it showed.** An independent tester interrupted an import while one store lagged, and ran it again with another file. That was refused, but so was the right file afterwards,
and only `--abort` helped. No wrong data showed.

**The cause.** A store knows only the hash of all the batches that it has. So the first batches of the other file could be compared with nothing, and went to the store
that lagged, before the file reached the position of the others.

**The fix.** Rule 362. A command that finds the stores at different positions sends nothing until its input has reached the furthest. It first reads files only to hash them.
A pipe's batches wait in the window.

**The tests.** `rule_362_…` and `a_stream_resumes_though…` in `store/src/tests/importing.rs`.

**What it cost.** Such a resume reads its files once more, without parsing them. Not measured.

**Still open** for a pipe, if a store lags by the whole window or more: `known_issue_another_stream_spoils_an_import…`. The command must then send what it cannot check, or a pipe
could never refill a store that has lost its disk. Two ways out were considered and not tried. Stores could keep every batch's hash, which changes their folders' format.
Or a store that disagrees could drop its share, but the parts of an import share their runs, so it would drop the other parts too.

An independent tester attacked the fix on real processes.

Spooling the pipe to a file until it reaches the furthest position was weighed too. It would need room for all that the stores have, and so fail resumes with the right lines that work today.
