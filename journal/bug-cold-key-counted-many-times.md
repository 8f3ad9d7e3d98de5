# A value that was read many times was too large, if it was not cached

**How it showed.** A thousand memos that each read one register of 100 KB got a 422, "too large to hold", until some other request had cached it.

**Cause.** The executor asked for it a thousand times in one read, and the copies filled the 60 MiB that a read may have.

**Fix.** A job asks for each thing once. It also asks for at most 16 MiB of names at a time, so that a read fits a frame. [A full answer is no longer an error](bug-small-sets-overflow-a-read.md) either.

**Test.** `what_is_missed_many_times_is_asked_for_once` in `crates/executor/tests/executor/misses.rs`.

**Cost.** A hash and a copy of each missed name. Not measured.
