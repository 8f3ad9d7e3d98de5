# A slow store that has answered first keeps its reads

**Fixed** by 057e8e31. It was a delay: the run saw no wrong answer, though it ended before its last checks.

**How it showed.** The simulation found it, in one of 8,000 unused seeds at c746db18: `seed 15005882 fails availability: at 25.152722s an audit has no answer`.
It fails in the same way at 742c68c9 and f69ce4a6. From 11.45 s one store takes up to 700 ms a turn, and the other two replicas of its ranges answer in 2 to 5 ms.
The seed has caches of 1 KB, 1.7 s of history and a time limit of 1.5 s. A query that reads every key, in several rounds of misses, gets no answer in 10 s and twelve sends.

**Cause.** This is read from the trace and from `crates/fetch`. The reader's estimate is not in the trace, but the test below bears it out.

A reader keeps one estimate of how long a get takes, for all stores. It hedges a get that is later than that allows, and learns only from answers that no other replica beat.

1. At first that works: the slow store's gets are hedged within about 20 ms, and most go elsewhere.
2. A few reads are at a snapshot that the other replicas call `Expired`. The slow store still has it, so at 12.32 s its answers, over 800 ms late, are the first, and are measured.
3. The timeout grows, and is soon at its most, 1 s. An answer within twice the timeout clears a suspect, so the store is again preferred, as it is in the reader's zone.
4. Now it mostly answers before a hedge is sent, so it is first again, and that keeps the estimate high. Quick answers from other ranges' stores are too few to bring it down.
   From 16 s on each hedge leaves 1 s after its get, and is answered within a few milliseconds.

So each round of misses that touches the store costs up to a second, and a call with several rounds runs out of time on each try. The same estimate had a part when
[retries starved a large read](retries-starve-a-large-read.md). That fix shares out gets of over 256 keys, and these have at most six.

**Not known.** Whether it happens on real processes.
Whether a spent budget for hedges starts it too. Whether it ends while the store stays slow. Why those reads were at so old a snapshot. How old it is: `crates/fetch` has not changed since 07a709f6, but the seed was not run there.

**The fix.** We had thought of an estimate for each store, with the timeout taken from a range's quickest replica. But a reader asks one replica of each range, so it has no fresh estimate of the others.
So while the timeout is over 15 ms, a get now and then races a second replica, with a start of 5 ms. A store that takes over twice as long as the winner, and 10 ms, gets only further races until it wins one.
Its late answers count towards its ejection, by the rule that relays and ledgers use, which catches a store that is quick between its stalls.

The first form raced each store every 100 ms. With all stores slow and few misses, that spent the whole budget for hedges, which a new test showed. The pause now doubles up to 1 s while the store wins.

**Tests.** `testing/sim/tests/read_path/slow_store.rs` has the case: all replicas take 700 ms for three misses, and then only the one in the reader's zone does. Each of the next twenty misses took 702 ms or more.
It also has a store that slows bit by bit, one that stalls now and then, and three that are equally slow.
