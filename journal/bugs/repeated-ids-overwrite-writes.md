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

**What it does not see.** An id that passes through the client, or is only a value. One that is returned by a callee, or recalled from a memo, that has only ever run on another executor or thread.
A trial that throws or breaks a limit counts only as far as it came, and it takes a key that is not at hand for empty.

**Tests.** `a_write_under_an_id_that_every_call_would_get_is_refused`, `so_it_is_however_the_id_reaches_the_write`, and `other_changes_to_the_top_level_are_not_refused_and_apply_once`.

**Cost.** Such a mutation's JavaScript runs three or four times, which includes any with a zod schema that the top level has not used. Others pay for a few look-ups in empty sets. A counter that numbers one call's own writes now needs the option.
