# A value that was read many times was too large, if it was not cached

**How it showed.** A thousand memos that each read one register of 100 KB got a 422, "too large to hold", until some other request had cached it.

**Cause.** The executor asked for it a thousand times in one read, and the copies filled the 60 MiB that a read may have.

**Fix.** A job asks for each thing once. It also asks for at most 16 MiB of names at a time, so that a read fits a frame. [A full answer is no longer an error](small-sets-overflow-a-read.md) either.

**Test.** `what_is_missed_many_times_is_asked_for_once` in `crates/executor/tests/executor/misses.rs`.

**Cost.** A hash and a copy of each missed name. Not measured.

**An independent check** found three more forms, each a 422 for memory when cold and a 200 when warm.

- A call was billed 128 bytes and twice its names for each miss, so `hasMany` of one set 100,000 times, with a member of 1 KB, took "200 MB" cold and 3 warm. A miss now keeps the function's own
  string, and 24 bytes. The names that a job asks for count towards the executor's bound, which refuses and is no outcome. `askAtLength` in `hostile.rs` had pinned that 422, and is now answered.
- A merge began its round again after each miss, and was billed again for all that it had read. With cut-short reads, 50 MB of cold feeds broke 128 MiB. It now goes on with the feeds that it lacks.
- A large object was decoded once if it was cached, but for each read if it came as a copy. Copies now share the executor's decoded values (`a_copy_that_is_read_many_times_is_decoded_once`). Those that the executor lets go are billed again (`a_call_cannot_hold_copies_without_bound`).

The tests of the first two are `a_read_of_many_keys_that_fits_when_they_hit…` and `feeds_that_hit_are_billed_once…` in `crates/runtime/tests`. A merge now allocates one more list; not measured.

**Misses cost more than hits:** about four times the CPU, and a few hundred bytes for each read that waits. So 30,000 reads side by side broke a limit of 16 MiB only when cold.
Now a run that has missed and broken a limit does not count (rule 162, `executor/src/reruns.rs`). Its keys are fetched and the call begins again, so each run gets further
(`reads_side_by_side_that_fit_when_they_hit_fit_when_they_miss`). Not to bill misses would leave a function that only misses without a bound. 300,000 cold reads side by side had got a 422, and take 2 s. The cost is that a call which
does break a limit runs again if it had missed.

**An independent check** found that [endless readers ran too long](reruns-prolong-runaways.md), and two more forms. A call's memos took more than its time only when they had to run, and callees
that each held 1 MiB passed the request's bound only when they waited for misses together. Both now run again too (`a_call_whose_memos_take_more_than_its_time…`, `callees_that_fit_the_requests_bound…`).
With a cache of 2 MB the 300,000 reads were answered, and a counter that their mutation added to went up once. A run's `console.log` prints in each run, as it does in the slow lane.

**What stays.** The last run counts even if it has missed (the two tests named `known_issue_a_call_that_still_misses…`). A function that reads millions of cold keys
and one that reads new keys for ever are alike for as many runs as fit in a request, and the second must get its 422.

**A second attempt** refused the request, to be retried, whenever the last run had missed and broken a limit. Both of those tests then got a retryable answer, but so did every endless reader
(`a_function_that_misses_without_end…`, `one_that_gets_further_in_each_run…` and `a_call_cannot_hold_copies_without_bound` failed). One that makes up its keys would be retried for ever, so it was undone.
No rule can do both: `for (let n = 0; n < last; n++)` around a read or a memo is the same to an executor whether `last` is a million or `Infinity`, until it has got there.
Only a limit on how many keys and memos a call may read would make the outcome the same when cold and warm, and that would refuse warm calls which work today.
Slow storage or a crowded executor uses up the 5 s sooner, and so lowers the size at which this shows.

**The end of it.** The second attempt was right: a false 422 is saved and tells the client never to try again, while a refusal costs only time. So a call that is out of reruns
gets `503 too_many_misses`, endless readers included, and the tests of those expect it. A memo whose result is never kept, being too large or over the request's own writes, is no miss,
or a loop after it could never earn its 422. A remove with `onlySeen` that is out of reruns no longer guesses either: its request is refused.
