# An export dropped the deletions that waited in a stream

**How it showed.** An independent test moved an app while its reader was away. The receiver kept a deleted post, and a record that expired during the move.

**Cause.** An export leaves out an index's families, as a build can make them again. It cannot make a deletion.

**Fix.** An export lists the stream's ids that it has no value for, and those that have a date. An import adds an entry for the first kind, and a line for the second. Importing the families themselves would have replaced the deletions that wait in the other cluster.

**Test.** `a_reader_that_goes_on_from_an_imported_export…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** An export of an app with a stream also reads the stream's rows, and its own files once more. 424dc34a refuses `streams.jsonl`, so leave that file out there.

**A second independent test** gathered an export's parts in one folder, where their files of this name replaced each other. A part's file now has its number.
