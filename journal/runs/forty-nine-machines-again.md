# 49 machines, before the whole peak

**The question.** Do default settings now hold 12,000 requests/s for each serving machine within 50 and 100 ms, and 180,000 writes/s, with relays, caches and leaders light enough for four times the machines?
[The last run](forty-nine-machines.md) did not. Tunnels and busy hosts decide much of that, and one machine has neither.

**The answer.** Yes, once pages have turned over. **400,000 requests/s, which we had taken as the floor, missed the limits in both tries.** No answer was wrong.

**The method** was the last run's, with 14 ledgers and a `release` build of 4ec6dd27. Each step ran once, in this order. [The output](forty-nine-machines-again.txt) has every window.

| Offered | Seconds | Answered | Reads' p99 by window, ms | Writes' | Within 50 and 100 | µs a request, whole machines |
|--:|--:|--:|--:|--:|---|--:|
| 336,000 | 20 | All | 47 to 53 | 64 to 67 | 2 windows of 4 | 491 |
| 191,000 writes | 10 | **All** | | 92 to 136 | | |
| 400,000 | 20 | All | 55 to 65 | 95 to 129 | None | 444 |
| 336,000 | 30 | All | **34 to 42** | **55 to 67** | **All** | 496 |
| 224,000 | 15 | All | 28 to 32 | 50 to 59 | All | 628 |
| 402,000 | 30 | 400,700 | 43 to 59 | 68 to 153 | 3 of 6 | 436 |
| 750,000 | 10 | **733,000** | 266 to 322 | 291 to 352 | | 306 |
| 1,000,000 | 10 | **729,000** | 561 to 1,139 | 627 to 1,008 | | 327 |

In the first step 17% of the posts on pages were new, and a cold page missed 17 keys. In the fourth it was 59% and 12.5, and the median driver's p99 was 36 ms. In the last two the drivers were late too.
No rate kept 20 and 50 ms. Barriers' p99 was 162 ms at 336,000, and visibility's 71 to 88. Every store kept its 12 ranges.

[Seven machines](waits-on-seven-machines.md) took 434 µs at the same load, which makes 1.14 times. That was an earlier `quick` build, so the true ratio is probably higher.

| The busiest thread at 336,000/s | Cache | Relay | Ledger | Store |
|---|--:|--:|--:|--:|
| Measured, % | 37 | 23 | 38 | 55 |
| [Projected](../caches-at-the-peak.md) for the whole peak | 59 | 41 | 47 | Not projected |

## What gives way

- **Ledgers moved twenty times a minute,** as members that lost a tenth of their time were found slow. The one burst of refusals came from a leader whose thread rose from 30% to 88% while a ledger that it
  backed was leaving it. We take that for the copy. Since 2a311121 a delay under 20 ms counts for nothing, and a busy node sends smaller pieces. Neither was measured by itself, and the second has no test.
- **Cold pages** make the p99, on machines that are half idle.
