# A stream missed a deletion during an import's build

**How it showed.** An independent test had a reader get imported records through the entries of earlier deletions, and deleted them before the build. The receiver kept them.

**Cause.** A sweep files a deletion only for a record that has a line, and an import writes none.

**Fix.** While a stream is unbuilt, a read passes over a record that has a value and no line. The build then gives it both. Having readers wait for the build would have stopped new puts too.

**Test.** `a_record_that_an_import_brings_back…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** One more read for each item, while the stream is unbuilt.
