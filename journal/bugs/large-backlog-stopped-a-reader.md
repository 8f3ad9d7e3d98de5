# A backlog of large records stopped a stream's reader

**Found by** an independent test of the clients.

**How it showed.** With 500 records of 700 KB waiting and a cache of 128 MiB, every read got 503, and the reader never got a batch. 424dc34a did the same.

**Cause.** A read fetched all its values at once, and only then counted them against a batch's limit.

**Fix.** It fetches 8, then 32, and then 128 at a time.

**Test.** `a_stream_fetches_few_large_values…` in `crates/runtime/tests/indexes.rs`.

**Cost.** A cold batch takes two trips to the stores for each 128 records. That was not measured.
