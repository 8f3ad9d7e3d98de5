# A read was "too large" or not by what was cached

**How it showed.** `hasMany` of one member in 20,000 small sets got a 422 when they were cold, and a 200 when they were cached.

**Cause.** Stores send a small set whole, and a read failed once it had fetched 60 MiB. Any limit on what is *missed* depends on the cache, so to send less would have cured only this form.

**Fix.** Such a read is cut short, and is no error. The function takes what has come, and the executor asks for the rest. One that keeps too much meets its own limit on memory, as it does when all is cached.
An executor drops a job's old copies once they weigh 64 MiB, and never counts them as a broken limit. Only a single value of over 32 MiB is still "too large", and a cache no longer keeps one that grows to that.
A read is also cut short if the stores' rations have given it only some of its large values in 3 s.

With that much, 90 MB through a cache of 16 got a 503 nearly each time: 60 MiB of copies took so long to arrive that the executor took its server for frozen. So a large answer now comes in messages of 2 MiB.

**Test.** `a_read_that_finds_too_much_for_one_answer_is_cut_short_and_does_not_fail` in `crates/sim/tests/read_path/costs.rs`.
Two end-to-end tests had pinned the old limit. In `reads_that_can_never_fit_are_not_retryable`, 72 MB in four feeds is now answered, and one feed of 36 MB gets the 422. In `hostile.rs`, `readOften` meets the limit on memory.

**Cost.** A read of gigabytes now fetches up to its function's 128 MiB, and one answer more, before its 422. In `Miss::Filled`, a missing value may now also mean "ask again", and `Miss::Filling` is new.

**An independent check** found that no test showed any longer that a cache server stops *fetching*, as `readOften` is now one want. `a_read_stops_fetching_once_it_has_an_answers_worth` does, and `hostile.rs` asks
for 10 GB in 10,000 distinct pages and then looks at every node's peak memory.

**Found by** the independent reviews of b050f8b.
