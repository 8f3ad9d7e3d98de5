# An import that was done was said to be aborted

**How it showed.** An independent test had two jobs queue for the cluster's one import. Two in five commands exited with 1 and "the import has been
aborted, or another has taken its place", though their data had taken effect. Running one again undoes the writes since.

**The cause.** A command knew that its import was done only if it saw a map that said so. It asks every 100 ms, and the next import overwrites the last as soon as that is done.

**The fix.** Rule 360. Each import carries how the 32 before it ended: the id, the phase, and the end of the input if there was one part. A command looks
there, and reads the rest of its input if it must compare it. A late repeat of its `End` is no longer refused. "Aborted" is said only when the map says it.
A command whose import the map has forgotten, after a restore or 33 more imports, says that nothing tells whether it took effect.

**The tests.** `rule_360_…`, in `store/src/tests/importing.rs` and `control/tests/control/imports.rs`.

**What it cost.** The map's import has a new field, `earlier`, of up to 4 KB. An old map reads as having none.

**What was not taken.** Remembering that the import was seen to commit: a small one goes from staging to done between two questions, and a command may be paused.
Stores know only the last import that they took in, so asking them fails once the next is done.

**An independent check** found one more way to that false word, with a command that was paused through its commit, a later import and a restore. The controllers then end
the first as aborted, as no store remembers it (rule 271). Nothing can tell the two apart, so the message now says that after a restore it may have taken effect.

An independent test attacked rule 360 on real processes.
