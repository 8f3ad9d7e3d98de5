# The simulation held a retry to another send's token

The fault was the model's. No node was changed.

**How it showed.** The simulation found it, in a run of unused seeds: at cf182cc, 10602527 failed `values`. A run removed a member with `onlySeen`, and then read it as still there.

**The cause.** Request 509 was sent twice with one key. The first send's token had seen the member's add, by a reference. That run removed it, and was saved. The second send replayed the key, and its
token had the same snapshot and no reference. Its run left the add, lost to the receipt, and its client got the first outcome.

That run was right. A remove with `onlySeen` overrules "only what the client's token had seen", and goes by "the token that the client sent" ([Late writes](../../docs/guide/late-writes.md)). To remove the add would have
broken P41. A retry may carry any token, or none.

The model took every token of the request that the remove's view could have come from, and united them. The second token looked like a trade of the first, so the run was held to both.

**The fix** (`sim/src/history.rs`). Of those tokens, a run is held to the ones that its executor had been given for that request and had not answered. If the run names one of them exactly, it is held to that one.
A run that drops a reference still fails, unless its executor had a send with just that token in hand, which makes the run a right one. The check that a remove covers no more than some send's token is as it was.
No message changes, so no seed changes its meaning.

**Tests.** `a_retry_with_an_older_token_is_held_to_that_one` fails with the old model. `a_run_that_drops_a_reference_is_not_excused_by_another_sends_token` and
`a_remove_that_covers_more_than_any_token_is_a_complaint` pass with both. With this change alone the seed passes at cf182cc, and at 5a7334c, where it makes the same read.

**What is left.** If one executor has two sends in hand, and a remove has traded references in a way that fits both tokens, they are still united. That could fail a right run. No seed has shown it.
