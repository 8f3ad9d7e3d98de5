# A dead command's edit began an aborted import again

**How it showed.** Two parts of an import asked two controllers to begin it, while the registry was slow. The operator killed both and aborted it. The second edit then went through, and the import that it began kept all others out.

**Cause.** Any edit with a later id could follow an aborted import, however old it was.

**Fix.** The edit names the import that its sender saw end, and follows an aborted one only if it names that. A command that is alive sees the abort in the answer, and asks again.

**Test.** `a_late_edit_of_another_part_does_not_undo_an_abort`.

**Cost.** One more field in that edit.

**Found by** the simulation, in seed 11 of `--focus clears` at 9e2c5fa9.
