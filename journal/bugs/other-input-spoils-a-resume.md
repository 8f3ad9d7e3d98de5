# Other input spoiled an import that it was refused for

**How it showed.** An independent test interrupted an import while one store lagged, and ran it again with another file. That was refused, but so was the right file afterwards,
and only `--abort` helped. No wrong data showed.

**The cause.** A store knows only the hash of all the batches that it has. So the first batches of the other file could be compared with nothing, and went to the store
that lagged, before the file reached the position of the others.

**The fix.** Rule 362. A command that finds the stores at different positions sends nothing until its input has reached the furthest. It first reads files only to hash them.
A pipe's batches wait in the window.

**The tests.** `rule_362_…` and `a_stream_resumes_though…` in `store/src/tests/importing.rs`.

**What it cost.** Such a resume reads its files once more, without parsing them. Not measured.

An independent test attacked the fix on real processes.

**A pipe that outruns the window** must send what it cannot check, or it could never refill a store that has lost its disk. If the command then fails before the furthest position, it has those stores drop what they staged there, and waits up to 10 s for that: `another_stream_is_taken_back…`.
The parts of an import share their runs, so the other parts must be sent to such a store again.

**Still open** if that command is killed first, or the store is away: `known_issue_another_stream_spoils_an_import…`. The next command could tell which store is astray only once it had read past the lines that this needs, so it would have to be run twice, which is no less than `--abort` costs.

Spooling the pipe to a file until it reaches the furthest position was weighed too. It would need room for all that the stores have, and so fail resumes with the right lines that work today.
