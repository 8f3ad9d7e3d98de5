# A move with the program of 424dc34a loses the app's last calls

**Open, and no later release can fix it.** Found by an independent test of moving an app under load, which lost 3 of about 1,900 acknowledged writes.

**The cause.** That release's export takes its snapshot at once, and calls that were running as the app was stopped are saved after it. This release's export waits for them, on a cluster of either release. In this bug, no program of this release runs until the import.

**Why the import cannot mend it.** The writes were made after the export's files, and nothing in those says where the old cluster is.

**Why it cannot refuse it.** An export of 424dc34a has a date and its keys. It does not say whether the app was stopped, or when, so one that missed a call has the same bytes as one that missed none.
The import could refuse all of that release's exports. But those must open, as one may be the only copy of its data, and an operator who is given a way past the refusal has only been warned.

**What to do.** The [manual](../../docs/operate/moving.md) says to export with this release's program, or to wait between the two commands. The old app still has the writes, so it can be exported again.

**Test.** `open-bugs/export_of_424dc34a_misses_last_calls.mjs`.
