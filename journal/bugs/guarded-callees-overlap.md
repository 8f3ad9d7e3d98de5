# Guarded callees overlapped

**How it showed.** A request that held a guard called a guarded withdrawal three times, side by side. Each began from a copy
of the same writes, so three withdrawals of 60 from 100 were all paid.

**The cause.** `ctx.call` asked only whether the request held the guard. The ledger holds requests apart, and nothing held their calls apart.

**The fix** (rule 65, `executor/src/turns.rs`). Each call keeps a queue of its guarded callees, and a callee takes its caller's
writes when its turn comes. A callee that is not guarded begins at once. If a guarded function runs beneath it, here or elsewhere,
it says so when it returns; and if it overlapped another's turn, that run is dropped and it joins the queue. It must keep the turn
until it returns, since its writes are lost if it throws.

| Not chosen | |
|---|---|
| Throw if another callee is out | The contract says that they take turns, and it misses two unguarded callees on other executors |
| Run all of a guarded request's callees in turn | Those that never use the guard would lose their parallelism, and see each other's writes |
| Ask the first executor for the guard | It needs messages up a chain, and a way to bring in the writes of other branches |

**Tests.** `guarded_callees_take_turns_in_the_order_of_their_calls` and `guarded_calls_take_turns_at_any_depth_and_on_any_executors`, in
`executor/tests/executor/calling.rs`. The second runs random trees of guarded, unguarded and throwing callees on one to three executors.

**The cost.** Guarded callees no longer run side by side, and an unguarded one above them may run twice for each run of its caller.
`Returned` has a new field. Speed was not measured.

**An independent check** found that a guarded function which spent a balance itself, while its callee did, still spent it twice. Now a turn begins only
when the caller waits for nothing but its queue, so the caller cannot move during it. An unguarded callee's run counts as a turn only if the caller has written
nothing since it began, and waits for nothing else (`a_guarded_function_takes_turns_with_a_callee_that_it_has_yet_to_await`). A guarded callee therefore no longer
overlaps its caller's misses or unguarded callees, and more of those above one run twice. Not measured.

To hold back the caller's reads instead would not cover a read that came before the `ctx.call`. A function that reads, waits for a guarded callee, and then
writes what it read has put that callee in between by its own words, as any program can. The reference says so.

**A second check** sent 5,385 random trees of guarded, unguarded and failing callees to three executors, amid misses, memos, merges, unawaited reads, the slow lane and evictions.
None waited over 0.2 s, and each count of increments was what had been saved.

**Found by** the independent reviews of b050f8b.
