# Two simulated overloads passed only with some seeds

**How it showed.** `a_step_from_no_executors_and_cold_caches_keeps_nobody_waiting` failed with 6 of 45 other seeds, with waits of 200 to 249 ms. `caches_fill_while_a_relay_is_short`
failed with 3 of 21, by refusing calls in an excess that was over in 300 ms. Any change to messages acts like a new seed.

**Cause.** Both were the gateway's queue. It sent the newest call first under any growth, so its oldest call aged as fast as the clock. A queue that would have been served in 100 ms
then looked long, and shed. And it was judged only at the end of a round in which it had reached a new height, so up to 100 ms after it was long.

**Fix.** The newest call goes first only if the queue has gained 0.7 calls for each that it sent, and its oldest has waited 75 ms. A growing queue sheds as soon as that call has waited 150 ms.
The tests' limits, load and seed are unchanged. `HENCE_OVERLOAD_SEED` runs them with another.

**Tests.** `a_mild_excess_is_served_in_order` and `a_queue_is_judged_as_soon_as_it_is_long…` in `crates/gateway/src/queue.rs`. Both scenarios now pass with seeds 1 to 60, and all the others with 1 to 12. A prototype with the same constants passed 90 and 150 seeds.
The first's longest wait is about 188 ms, and was 198 at worst: 150 in the queue, and up to 50 in flight. So about one seed in a hundred may still fail it.

**Cost.** In the first six seconds at twice the capacity, answers' p99 rose from about 45 ms to 65, against a limit of 100.

**Tried.** Oldest first always passes both, but makes that p99 135 ms. A threshold of 0.85 made it up to 98. Shedding after 135 ms gave the first scenario 20 ms of margin, and failed the second once in 150.

**An independent check** ran seeds 1 to 140: the first scenario failed with one (121), and the second with none. It tried for more margin by counting the wait further on towards the 150 ms. That took the first's worst
from 200 ms to 189, but made the second refuse with 4 seeds of 140, as its own waits reach 187 ms. To count that wait only under steep growth, or only up to 10 ms, did not part the two either. So nothing was changed.

**A second try** ran the onset of each with seeds 1 to 300. The first scenario failed with two (121 and 240), and the second with none. Shedding 30 ms sooner after six rounds of growth, which the second never
reaches, halved the waits of 195 ms or more but saved neither seed. In one a call that had waited 150 ms was 50 ms in flight, after five rounds; the second scenario's queue reaches 145 ms then. In the other
the fourth round of growth came only after 165 ms, and with fewer rounds a stall would shed. So that was undone too.

**A third try** shortened the time in flight. With rounds of 40 ms, one seed of 300 still failed, at 210 ms. With a target of 7 ms for the bottleneck's queue none did, and the longest wait stayed under 195 ms, but the second
scenario then failed with 3 seeds of 200. So neither was kept. `HENCE_OVERLOAD_SEED=240` showed it at c32a9ce.

**A fourth try** went to the cause: the oldest call's wait says what the queue was like 150 ms ago, and so cannot tell a queue that still grows from one that has peaked. Its length over the rate at which it is served can,
by Little's law. In the first scenario that foretells 160 ms or more when the oldest has waited about 110. In 260 runs of the second it never passed 125 while the queue was growing. So a growing queue now also sheds once its oldest
call has waited 110 ms and its newest is bound to wait 160. No test's limit, load or seed changed.

| The first scenario's longest wait | Under 150 ms | 150 to 179 | 180 to 189 | 190 to 199 | 200 or more |
|---|--:|--:|--:|--:|--:|
| Before: the onsets of seeds 1 to 130, at both distances | 0 | 32 | 209 | 18 | 1 |
| After: those of seeds 1 to 240 | 283 | 186 | 10 | 1 | 0 |

The second refused nothing in those 480 runs. `a_steady_overload_sheds_while_the_calls_that_it_sends_still_have_time` is the scripted form, which no seed moves.
The cost is that an excess which would have ended by itself, with waits of 160 ms and more, is refused a little sooner. The few long waits that remain are likely those in which the fourth round of growth comes late.

**An independent check** of that ran the second scenario, and those of stalls, stutters and a lost machine, with 88 other seeds, and all the other overloads with 9. None failed.

**It is not gone.** After [the changes to reads for a wide fleet](../warming-a-wide-fleet.md), seeds 2 to 16 were run again, and seed 8 failed with 204 ms. Its fourth round of growth was on time. But the queue grew so slowly that it foretold
160 ms only once its oldest call had waited 141. A call that was sent just before, after 136 ms, was then 68 in flight, where the thresholds leave room for 50.
The tries above show that moving them makes the second scenario refuse, so this is [a known issue](../../docs/known-issues.md), and the scenario is unchanged.
`known_issue_the_onset_of_a_mild_overload…` is the scripted form, with calls of 68 ms: its longest wait is 227 ms. In that rig, five overloads of 1.1 to 1.6 times the capacity gave 150 to 192 ms with calls of 40 ms, 159 to 244 with 55, and 171 to 265 with 68.

**A fifth try.** At 121ebee3 the first scenario failed with 8 of seeds 1 to 42, with up to 221 ms, and the second with 3. In those traced, the queue was long before its fourth round of growth, so calls were sent after 130 to 180 ms.
Shedding after three rounds, if sends had not paused, left 6 to 9 failures in 56 and made the second worse, as did counting the wait further on. Sending the newest first once a growing queue is long left 5, but raised the worst to 243 ms. None was kept.

**The cause.** A trace of each store's queue showed what the tries had missed. A store that lost one race had all its reader's gets moved to one other replica. That one then had 80 ms of work while others were idle,
until it lost a race in turn. Pages wait for their slowest get, so they took up to 110 ms in flight. Three things have changed:

- While gets queue, each goes to the replica that owes its reader the fewest answers. That alone took the first scenario's onset to no failure in 100 seeds, and left the second at 3.
- In those 3, the gateway with the longest queue had the narrowest window, or close to it. A window now gains more in a round while its calls wait long.
- A queue counts the busy round in which its window filled, and its calls' time in flight. That wins back the margin which the wider windows cost, and mends `the_onset_of_a_mild_overload…`.

The last two's constants were chosen on the onsets of seeds 1 to 250. With seeds 1 to 42 and 301 to 358, the first scenario then failed with none, and the second with one (10), where they had failed with 8 and 3 of the first 42.
No scenario's limit, load or seed changed. The test of the first change is `gets_are_spread_over_the_replicas…`.

**What stays** is that a queue cannot tell that an excess is about to end: `known_issue_a_burst_that_would_have_passed…`.

**Cost.** Stores that are full get reads from other zones, in more packets. A bottleneck has up to 10 more calls from each gateway whose queue is long. Neither was measured on real processes.

**The second scenario's last cause.** A trace of every key that was asked of a store showed that about one in twelve, in the first 300 ms, was asked for twice at one moment. Two pages of one user shared
their first fetch, and so missed their next keys in one turn. The executor sent a turn's misses last first. So the page with the later snapshot led, and the other could not join it.
They now go in the order in which they missed (`requests_that_miss_in_one_turn…`), which costs nothing. No threshold, limit, load or seed changed.

| The onset's longest wait, at both distances | Under 100 ms | 100 to 119 | 120 to 139 | 140 to 159 | 160 or more | With refusals |
|---|--:|--:|--:|--:|--:|--:|
| Before: seeds 1 to 60 | 18 | 76 | 21 | 3 | 2 | 1 |
| After: seeds 1 to 260 | 354 | 154 | 11 | 1 | 0 | 0 |

**A failure that was the rig's.** At 5a120cfa, `a_burst_into_half_warm_caches…` had a p99 of 109 ms, against a limit of 100, and shedding seemed to begin late. But it also answered 10,000 pages a second,
where the capacity is 5,600. A simulated function states its cost by logging a number. Since c000754d a line of the log ends with its request's id, so the rig could not parse the line, and charged nothing.
From then on the overloads ran with free executors, and this one was only a short overload of the stores. It failed with 1 of seeds 1 to 8 in that form.

The rig now reads the line's first word, and panics if that is no number. The bursts also assert that no more is answered than the executors can run. No limit, load or seed changed, and nothing in the platform did.
All 54 overloads pass with the costs restored. The 109 ms with free executors was not looked into further.

**Bursts that would have passed.** A queue need not know when an excess will end. It had three thresholds, of 150, 160 and 175 ms, which each left room for a flight of about 50 ms, whatever flights took.
It now has one: some call would take 200 ms if all were served in order. The room that it leaves is a quarter more than the longest flight of late, so it is large while caches are cold and small while they are warm.
The newest call goes first only once that holds, as passed-over calls had aged a queue of 180 ms into shedding.

Six bursts, of 1.2 to 10 times the capacity, each leave 180 to 192 ms of work. All are now served whole, within 195 ms (`a_burst_that_would_have_passed_is_served_whole`, which was the expected failure with the first of them). Without the last change, the one at twice the capacity had 319 refusals.

Both scenarios of this page passed with each of seeds 1 to 70.

**One test changed.** `responses_that_wait_for_http_threads…` offered 10 calls a millisecond, which its narrowed window can just serve. It passed by this very bug: the new queue answers every call within 122 ms. It now offers 20, and asserts the same.
