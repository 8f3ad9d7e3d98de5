# A resumed import left its records out of an index and a stream

**Found by** an independent test of pairs of features, by following the manual. 424dc34a did not have it.

**How it showed.** An import stopped at a bad line. The line was mended, or its family deployed, and the import run again. Every command exited 0 and the index was called built,
but its pages and the stream lacked the imported records for good.

**The cause.** An import had come to close only the indexes of the families that its files name, and the controllers to let it name only those. A resume still took in every family,
and its command closed nothing.

**The fix.** A resume follows the same rule as a beginning: its command closes the indexes that it needs, and the controllers add only families with no open index.
A refused deploy, which opens its indexes again without a build, now also builds them if an import has ended meanwhile that had begun before it.

**The test.** `an_import_that_is_resumed_with_another_family_builds_its_index`.
