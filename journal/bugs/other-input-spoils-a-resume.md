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

If that command is killed first, or the store is away, the next command with the right input [has the store drop what is astray](two-imports-refused-each-other.md). A pipe has read past the lines that this needs by then, so it exits with 75 and is sent once more: `another_stream_does_not_spoil_an_import…`.

Spooling the pipe to a file until it reaches the furthest position was weighed too. It would need room for all that the stores have, and so fail resumes with the right lines that work today.
