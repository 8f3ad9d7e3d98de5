# The peak, with full caches

## A first rehearsal

**The question, written before the machines were borrowed.** Since [49 machines](before-the-second-peak.md) last held 401,000 requests/s, serving nodes have become guests, values carry their expiry, and relays read
registers before they push them. [The one fleet since](a-thousand-machines.md) collapsed. Do 28 serving and 21 storage machines still hold that rate, with full caches, calls through ten functions, and the loss of a zone's relays?
And where does each role's time go when its peers are on other machines? One machine has too few peers to say.

**They did not hold it, with caches that were too small for their users.** Of 400,000 requests/s, 364,000 were answered and the rest refused. No answer was wrong, and nothing collapsed.

It was one run of `scripts/fleet` for 85 s, with a plain build of e9f786c4, 14 ledgers and 14 million users. Serving machines had 8 cores and storage machines 6, and 21 drivers had 4. It cost 69 core-hours.

| | This run | The trained build of the earlier one |
|---|--:|--:|
| A cache's limit | 3,000 MB, or 11 million keys | None was reached |
| Pages of present users that missed | 37% | 4% |
| µs a request: whole machines; Hence's threads | 562; 414 | 424; 256 |
| The busiest cache's thread; executor's | 84%; 83% | |
| Warming, s | 150 | 64 to 85 |

- **The limit was our mistake.** A warm cache needs about 14 million keys, and a key took 264 bytes. So each cache evicted users who were about to return. A full cache must be larger than its present users need.
- Serving machines were then full: the median had 5.6 cores busy and 0.5 stolen, and executors waited for 0.75. Evicting took a third of the time in which a cache handled messages.
- A zone's relays were away for 15 s. Refusals went from 34,000 a second to 45,000, and had not come back 20 s after the relays did.
- In executors, the largest single cost was waiting for memory in `Memos::recall`, which small data hides.

## A second rehearsal

**The question, written before the machines were borrowed.** Murmurline now has ordered feeds, caches clean between turns, relays are left less readily, and the build is trained. With caches of 5,000 MB, do the same machines
hold 14,300 calls a second for each that serves, with every role's thread under 50%? If so, the whole peak follows.

**They did not, so the whole peak was not run.** Of 400,000 requests/s, 384,000 were answered: from 365,000 at first to 396,000 at the end. No answer was wrong, and no lease lapsed.

It was one run of 130 s with the trained build of ce2a1cd0, and cost 79 core-hours. [The output](the-peak-with-full-caches.txt) has every window of both rehearsals.

| | The first | The second |
|---|--:|--:|
| Refused, of the timed requests | 9% | 4% |
| Reads' p99 by window, ms | 307 to 496 | 241 to 3,605 |
| µs a request: whole machines; Hence's threads | 562; 414 | 417; 300 |
| The busiest thread: cache; relay; ledger; store; executor, % | 84; 52; 47; 57; 83 | 49; 33; 31; 55; 73 |
| Pages of present users that missed | 37% | 17% |
| Time that hosts took from serving machines: median; worst | 7%; 30% | 22%; 56% |

- **The hosts probably decided it.** Twelve of the 28 serving machines lost over 30% of their time. Drivers moved users off them, onto caches that did not have those users, and so 17% of pages missed.
  On the three machines that lost least and were busy, executors ran for 2.6 to 2.7 cores, which at the mean cost is about 21,000 requests/s each. That is inferred, as requests were not counted by machine.
- The cost is not a fair comparison of the builds, as the second had fewer misses. Most of its caches had not reached their limit: they held 1.5 to 5.2 GB.
- Zone b's relays were killed at 95 s, for 15 s. Refusals went from about 4,900 a second to 5,900 and 6,500, and then fell. From 100 s on, the p99 was over 2 s, and up to 3,400 requests a second were not sent.
  That was one driver of the 21, whose p99 stayed at 3.5 to 5.3 s in spite of its budget for retries. The other twenty had 81 to 311 ms. **Why that one fell behind was not found,** as drivers' machines are not recorded.
- The absent users were used up near the end. A longer run needs a larger `--absent`.

**Before the peak,** record the drivers' machines too. Allow a third more serving machines than sound hosts would need, or replace those that lose over a quarter of their time while warming.

## A third rehearsal

**The question, written before the machines were borrowed.** In the second rehearsal, machines that were half idle refused calls. Two rules may mistake a host's stolen time for something else.
Gateways pack calls onto executors by CPU time, which leaves stolen time out. And a window narrows when answers wait over 10 ms, whether for other calls or for the host. On the same machines, in turns, what does changing each gain?
And does a short trial of a machine, before the cluster starts, tell how much time it will lose? No one machine here can lose time as those do.

**Counting stolen time in packing gained nothing, and a short trial says little.** The longer wait may have helped, but the steps cannot show it. No answer was wrong.

It was the second rehearsal's layout, with a trained build of 527333a6 and [this patch](stolen-time.patch), whose settings were read from a file. Each step offered 400,000 requests/s for 15 s untimed and 20 timed. It cost 88 core-hours.

| In this order | Answered a second | Refused | Not sent | Executors, µs a request: running; waiting for a core | Stolen: median; worst machine |
|---|--:|--:|--:|--:|--:|
| As it was | 384,000 | 3.8% | 0 | 118; 55 | 17; 57% |
| Packing counts stolen time | 382,000 | 3.2% | 1.1% | 122; 75 | 17; 62% |
| That, and a window's target of 30 ms for 10 | 380,000 | 4.2% | 0.7% | 142; 100 | 18; 62% |
| As it was | 368,000 | 5.8% | 1.9% | 122; 59 | 19; 61% |
| The target of 30 ms alone | 398,500 | 0 | 0.2% | 112; 52 | 15; 50% |

- **Our guess about packing was wrong.** Calls already overflow to spare executors after 2 ms. Spreading them sooner wakes more cores, and a host takes most of its time just as a core wakes.
- **Hosts' load moves within minutes.** Each machine ran an 8 s trial before the cluster started. Over 70 machines, the share that it lost then and the share that it lost under load had a correlation of 0.24. So choosing machines beforehand, as we had advised, would not work.
- **Drivers fell behind when their own machines lost time.** One takes 90 MB of answers a second through its tunnel. Those that lost over half of their time were seconds late, which explains the second rehearsal's one slow driver.
- On a serving machine, the tunnel's process took 0.7 of a core, which is more than any thread of Hence.

## A fourth, on fewer machines

**The question, written before the machines were borrowed.** In the third, the time that hosts took changed more between steps than the settings did, and drivers fell behind. With half the load on each driver, and each machine
switching its own settings while the others do the opposite, do a longer wait in the window, or looser packing, refuse fewer calls? Sixteen serving machines are enough to ask that.

**The longer wait refuses a tenth as many calls on machines that lose a moderate share of their time, and costs no latency. Packing makes no difference.**

The same build ran once for 180 s at 229,000 requests/s, on 16 serving and 12 storage machines, with 24 drivers. It answered 99.5%, with no wrong answer. The median driver's p99 was 92 to 457 ms for reads, and unbounded in three windows of 36.
Each machine changed its target every 12 s, and its packing every 48. That gave 240 periods, which are grouped here by the share of their cores' working time that the host took.

| Stolen | Requests/s that drivers gave such a machine | Refused with a target of 10 ms; of 30 | Pages over 50 ms in the gateway, with 10; with 30 | Refused with packing to 65%; to 42% |
|---|--:|--:|--:|--:|
| Under 5% | 20,100 | 0.15%; 0 | 7.5%; 5.4% | 0; 0.11% |
| 5 to 20% | 19,000 | 0.16%; 0.01% | 7.1%; 5.5% | 0.07%; 0.10% |
| 20 to 40% | 15,900 | 0.63%; 0.04% | 11.7%; 9.2% | 0; 0.50% |
| Over 40% | 4,700 | 4.4%; 3.9% | 15.6%; 24.1% | 5.5%; 2.8% |
| All | 14,200 | 0.72%; 0.33% | 9.5%; 8.5% | 0.54%; 0.52% |

- A sound machine served 20,000 requests/s with its executors' busiest thread at 50%. But a quarter of all periods lost over 40%, and those machines could not serve 5,000 without refusing some.
- Even on sound machines, nine pages in ten took over 5 ms in the gateway, and one in five over 20. The first is probably the [lease's probe](../unseen-pauses.md), as a round trip took at least 3 ms. The second is about the share that missed the cache, and waited for stores that were losing time too.

It cost 51 core-hours. **Another 33 were wasted on a first try:** 13 stores do not divide evenly among three zones, so the deploy step refused, and we had already queued the steps after it.

## A fifth, with the changes that those led to

**The question, written before the machines were borrowed.** Gateways now tell a machine that stutters from one that is full, ledgers and caches stay where they are while all machines stall, and reads and stores are cheaper.
With twice the drivers, do 28 serving machines hold 14,300 calls a second each, answering 99.9% with every role's thread under 50%? If so, the whole peak follows.
The brief counts function calls, so with 1% of requests going through ten functions that is 368,000 requests/s. A second step offers 400,000 requests/s, as the earlier rehearsals did, and loses a zone's relays.

**They held the rate and refused nothing, but the busiest executor's thread was over 50%.** It was one run of the trained build of ef8b8635, with 10 ledgers and 42 drivers, and cost 67 core-hours. No answer was wrong, no lease lapsed and no shard was emptied.

| Requests/s; calls | Answered | The median driver's p99 by window: reads; writes, ms | µs a request: whole machines; Hence | The busiest thread: executor; cache; store; gateway, % | Stolen: median; worst |
|---|--:|--:|--:|--:|--:|
| 368,000; 400,000 | All | 51 to 94; 74 to 124 | 419; 258 | **54**; 48; 47; 38 | 8; 42% |
| 400,000; 435,000, and a zone's relays lost for 15 s | All | 44 to 72; 74 to 111 | 390; 237 | **50.2**; 43; 44; 40 | 5; 43% |

These hosts took half as much time as the third rehearsal's, so not all of the gain is the changes'. Losing the relays raised the p99 of reads from 59 ms to between 76 and 85.

## A sixth, with looser packing

**The question, written before the machines were borrowed.** Gateways packed executors to 65% of a core even where most cores were idle, so their threads could not be under 50%. They now pack to 33% until the machine is two thirds busy.
Does the same layout then hold 14,300 calls a second a serving machine, with every role's thread under 50%? If so, the whole peak follows. If not, it is not run.

**It did not, so the peak was not run.** These hosts took a median of 19% of the machines' time, and up to 55%. Of 368,000 requests/s, 99.56% were answered. The refusals were nearly all in the first 20 s, and no answer was wrong.

| The median driver's p99 by window: reads; writes, ms | µs a request: whole machines; Hence; executors | The busiest thread: executor; store; cache; gateway, % | Pages of present users that missed |
|---|--:|--:|--:|
| 157 to 418; 204 to 457 | 447; 311; 131 | **64; 57**; 46; 41 | 19% |

It was one step of 45 s, and cost 79 core-hours. The serving machines ran ef8b8635 with [this patch](looser-packing.patch), and the rest ef8b8635.

- **Looser packing did not do its job, and was not kept.** The busiest executor was busier than before. We think that stolen time made the fullest machines count as full, so that they packed tightly again, but did not check.
- **With this much stolen time, the changes show their worth.** At about the same share, the third rehearsal refused 3 to 6%, at a rate 9% higher and with half the drivers. This refused 0.4%.
- **The hosts decide whether 14,300 calls a machine can be held.** At a median of 5 to 8% stolen, it is. At 19%, users move between machines, a fifth of their pages miss, and stores fill too.

**What the peak needs next** is fewer misses when users move, and cheaper ones: a cold page still fetches about 16 keys, from as many stores. Or it needs hosts that are not shared.
