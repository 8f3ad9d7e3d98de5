# One read could hold a cache server for seconds

**How it showed.** A query that read 5,000 pages of one set, or 400,000 cold counters, got a 503 each time, and no app's misses were served meanwhile.

**Cause.** All of a read went into the cache in one turn, and each part of a collection packed its whole row again. Executors took the server for frozen.

**Fix.** A read goes 4,096 wants at a time, each piece in a turn of its own. Once a piece's fills have had 1 MiB of rows packed again, the rest are sent to the executor as copies.

**Tests.** `a_long_read_is_fetched_in_pieces` and `many_parts_of_one_set_cost_about_as_much_as_of_many` in `crates/sim/tests/read_path/costs.rs`.

**Cost.** A round trip to the stores for each piece. Thousands of parts of one collection take several reads to be cached. Not measured.

**Found by** the independent reviews of b050f8b.
