# Pushing changes, the path of a miss, and the tick

**Problem.** The design chose to push changes to caches, to send misses through the relay, and a tick of 10 ms,
all by reasoning. Each has a plausible other side.

**Method.** `scripts/trade-offs` at `c1a015c`: three runs of 10 s for each side, on 6 cores, with data in memory and up
to four clusters side by side on a 32-core machine. All sides ran one binary, built with `--cfg break_rules`.
Direct misses are the experiment of `6f41371` (removed in `0282cda`), with two calls adapted.
*Hot* is 12,000 requests/s and 98.6% hits. *Cold* is 8,000/s with 8 MB caches and half the requests rerouted: 81% hits.
*Failing* is cold, for 15 s, with the ledger leader's node frozen after 10. No run had a wrong answer.

| CPU µs a request | Hot | Cold | Failing |
|---|---|---|---|
| The defaults | 329, 326, 310 | 599, 562, 594 | 532, 592, 608 |
| Invalidate (`--push-limit 0`) | 400, 396, 369 | 588, 532, 576 | 524, 577, 550 |
| Misses straight to stores | 329, 313, 333 | 588, 588, 610 | 554, 574, 503 |
| Tick of 2 ms | 356, 329, 297 | 600, 598, 591 | |
| Tick of 25 ms | 320, 305, 319 | 586, 570, 591 | |

| Reads, ms | Hot, p99 | Cold, p99 | Failing, p99 | Failing, p99.9 |
|---|---|---|---|---|
| The defaults | 7.9, 5.4, 3.9 | 19.3, 9.7, 9.5 | 10.3, 12.5, 13.6 | 29, 32, 23 |
| Invalidate | 23.2, 12.0, 7.4 | 20.2, 10.0, 20.4 | 13.9, 11.2, 14.2 | 25, 17, 22 |
| Misses straight to stores | 8.3, 4.6, 3.9 | 16.1, 8.6, 11.1 | 14.6, 12.6, 5.8 | 103, 99, 99 |

| Tick (hot) | 2 ms | 10 ms | 25 ms |
|---|---|---|---|
| Visibility's median, ms | 3.8, 2.4, 2.2 | 6.3, 7.0, 5.1 | 14.3, 13.8, 13.6 |
| Visibility's p99 | 19.8, 7.8, 7.3 | 19.1, 13.1, 14.1 | 28.3, 29.4, 26.5 |
| Barriers' p99 | 69, 69, 67 | 86, 88, 87 | 124, 125, 127 |
| Ledgers' CPU µs a request | 25.3, 22.0, 20.5 | 15.3, 13.4, 13.5 | 12.9, 11.5, 12.1 |

**Push stays.** Hot, it saves 17% of CPU by the medians, because invalidating more than doubles the misses (1.4% to 3.1%).
Cold, invalidating is 3% cheaper, which is within the noise. So the gain belongs to data that fits the caches.

**The relay stays.** Going direct saves no CPU: cold, relays drop from 98 µs to 44 and executors rise from 270 to
322. And with a node frozen, the slowest reads take three times as long. Our untested explanation is that each
executor must find out for itself that a store is silent, where a relay finds out once for all.

*Later this was reversed*, once machines had one cache each and a cold page's trips crossed a real network. [Two ways to halve the hops](a-cold-pages-hops.md) were built: a relay on
each serving machine (4d650c9, removed in 1a2bffa), which has each follow every write, and cache servers that ask the stores themselves (283a4cc), which stayed.
[Its price in packets](../docs/internals/scaling.md#how-traffic-grows-with-the-fleet) falls on stores and serving machines.

**The tick stays at 10 ms.** 25 ms doubles the wait to see a post and saves ledgers under 2 µs. 2 ms more than halves
it and costs them 8 µs. That is lost in the total here, but the messages grow with ledgers times followers, so we
expect it to count on a fleet.

**What this does not show.** Runs of one side differ by up to 20%, so small differences mean nothing. The first round
had the worst tails on most sides. Nothing here paid for a real network or a real disk.
