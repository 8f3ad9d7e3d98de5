# Ids from a counter overwrote each other

**Found by** an independent test of suspected losses.

**How it showed.** 400 orders under ids from a top-level counter, a string counter or a generator seeded with the time all got 200, and one was kept. A Snowflake kept about 100.

**Cause.** [Each call begins from the same top level](../isolating-calls.md). The runtime only warned, and only of numbers.

**Fix.** A mutation that has changed the top level, or had a result from a callee or memo that is known to, is run again in trials that have no effect (`repeats.rs`, `trial.rs`):
from the top level as deployed; from what that left, with the same time and random numbers; and, if an id gave way to another, as new calls with other random numbers.
An id that every new call gets is a repeat, and the call is refused unless it has `repeatsIds`.

**What was rejected,** on paper:

- Refusing any change of a number. It misses strings and sets, and refuses counts that are no ids.
- Two runs alone. nanoid keeps a pool of random bytes, so its second id differs too. Hence the new calls.
- Real runs whose writes are dropped. Each callee would be checked in each, which is exponential in the depth.

**Ids from elsewhere.** At first each executor learnt for itself which callees and memos make changes, so it missed those that had only run on another. Now the outcome says so:
a callee's answer says that it may have such a value, and a memo's entry that its run made changes. A trial fetches up to 256 keys that such a callee read on another machine.

**Ids for later.** A call is also refused if such an id is in its client's result or in a value that it stores (`id_values.rs`). It must move on again in a third trial,
and not just grow, so that a flag, a remembered argument and a text that a call builds up are not taken for counters. A query is tried only if its result has an id,
and only once for each kind of change and result, unless it moves a number on. Otherwise each query with a zod schema would run its memos again.

**Faults of the trials,** found by an independent test of them:

| How it showed | The fix |
|---|---|
| With an unrelated random draw at the top level, 559 of 709 orders under time-seeded ids were kept | The top level is loaded again at the same date, and not a millisecond later |
| A seeded choice among four shards was refused one time in five | Each new call has a new load, and the id must give way in each |
| A chain of 25 callees with a schema took over 30 s in place of 5 | Trials replay callees' outcomes (`replay.rs`), and run them only if something repeats. A slow mutation that has passed is tried again only if it moves a number on |
| A job that was handed a module's array was refused | A job's arguments are compared value by value, and one must keep moving on |
| An id was missed behind a read of the request's own writes | A trial reads those as they were at that point, and not at the end |
| With any draw at the top level, each callee with a schema loaded the app again | A call that moved no number, and that does just the same after its own changes, keeps the shared engine, and its memos are kept |
| That rule gave a prize no winners, as two losing draws look alike | Nor may a file that drew have made the change (`seeds.c`) |
| A counter was missed under a random shard, and where a second run did nothing | Fields are followed by themselves, and a second run may see only the numbers that moved |
| A counter was missed after a read of a random cold key | A trial that fails has that key fetched |
| A loop that filled a set under a new uuid ran each trial to its limit | A key that is not at hand has the trial's own writes |
| A counter was missed while others wrote a key that the call had read | The call's own trials fetch whatever is not at hand |
| A stored sequence behind a cache, and a count of hits and misses, were refused | A trial after the call's own writes must get the id too, and the id must keep moving on |

**What cannot be refused.** Isolation promises that `query(() => ++count)` always gives 1, and that a counter may number a list's items. To its client such a query is `query(() => 1)`,
and the mutation that follows has the same bytes as one whose id is meant to be 1. So to refuse either call is to break a correct program. Also rejected, on paper:

- Remembering such numbers in tokens or gateways, and refusing writes under them. A page that numbers its rows would then get writes to product 1 refused, and a saved 422 would depend on other calls.
- Keeping the counter's state between calls. That breaks isolation, and two executors would still repeat.

A stored value that is not named as an id is not refused either. That was tried, and undone as it refused correct programs: `{ cart: "o1" }` has the same form as `{ label: "line1" }`, from a counter that numbers one call's items.
Only the later call that writes under it shows the difference, and it reads bytes that a constant would have left too.

**Trials that break a limit.** A trial bills its callees, and the memos that its call only recalled, to one limit. So after 1 s of them it stopped, and an id that came later passed.
To refuse every such call was rejected on paper: it would fail each bulk request that uses zod or nanoid. The trials are now repeated with a sample (`sample.rs`).
A function that was costly runs once, or if need be not at all, and its other calls get outcomes that are known. Cheap ones all run, as one may give an id's random part.
On a local cluster five forms with 2 to 3 s of callees had all got 200, and now get 422.

An independent test broke the first samples in two ways:

| How it showed | The fix |
|---|---|
| Numbered lines were refused under a uuid that a left-out call had returned or stored, as that was the same in every trial | Ids count no more once a left-out call has given anything but `null` or what its function's one run gave, or once a read follows a left-out mutation |
| A request of 4 s with random ids and large arguments spent over 30 s in trials | A sample has half a call's time in place of twice, and none is taken after 4 s of trials. An outcome is kept even if its arguments are too large |

So an id is still missed after such a left-out call, in one, in a recalled memo, and behind many different slow functions.

**A stored counter that is added to and then read** is not seen to move on, as the trial that stands for a later call lacks its own adds. So numbered lines under such an order's number need `repeatsIds`.
Giving that trial its adds was built, and mended this. It was not kept, since by reading it would let a repeated id pass under a shard such as `count % 4`, and so lose writes.

**An app's own draw** still has it loaded again for a package's cache. The app may hand its number to any package, and two losing draws of a seeded package look like a cache in the trials.
To tell them apart, the engine would have to follow the number.

**Tests.** `a_write_under_an_id_that_every_call_would_get_is_refused`, `so_it_is_however_the_id_reaches_the_write`, `such_an_id_is_not_left_for_a_later_call_to_write_under`, `an_id_from_a_counter_on_another_executor_is_refused`, `a_counters_id_is_refused_if_the_callees_are_too_much_for_one_run`, and `other_changes_to_the_top_level_are_not_refused_and_apply_once`.

**Cost.** Such a mutation's JavaScript runs three or four times, which includes any with a zod schema that the top level has not used. Others pay for a few look-ups in empty sets. A counter that numbers one call's own writes now needs the option.

**Large results.** Trials keep only 64 KiB of callees' outcomes, and run the other callees again. In an independent test a request of 9 s got 504 for that, where 929ce747 answered in 7.5 s. That is open: `known_issue_callees_with_large_results_are_run_again`.
