# Unused seeds and the scenarios of scale, after the last speed work

An independent check, on ten cores of a 32-core host, which it shared with builds and the test command.

## Seeds

**3,480 ran, of the 20,000 that were meant to.** They are those from 62000000, at 1accc627, with each series taking 40 in its turn. Later fixes had none.
They took 2.4 s of CPU each, where the docs said 0.2, and often only one to three cores were free. [Earlier runs](simulation.md) found some faults once in 50,000 seeds, so these are few.

| Series | Seeds of each | Failed |
|---|--:|---|
| `all` | 1,160 | None |
| `caches` | 240 | None |
| `backups`, `callees`, `jobs`, `ledger-reads`, `restores`, `sends`, `watches` | 160 | One of `sends` |
| `barriers`, `clears`, `deletions`, `growth`, `guards`, `images`, `lost-ledgers`, `repairs` | 120 | One of `guards` |

Five seeds took 10.0 s in the `sim` profile, 7.5 with mimalloc preloaded, and 5.7 when also built for the host's CPU with a profile and thin LTO. Most ran in that last way, with the same assertions.
In a profile of eight seeds, the most prominent of Hence's own functions were those in which dispatchers rebuild their agendas.

### The failures

| Seed | Cause | Now |
|---|---|---|
| `guards` 62001943: a misread | The model was wrong. A put with `onlySeen` was undecided, so the request was rightly refused as `TokenTooOld`, and nothing was saved. Such a run submits no writes, and the model held its read of that key to an empty token | The seed passes. Only that key goes unjudged, and only if no client got the run's outcome |
| `sends` 62003281: eight jobs overdue | The clocks had jumped apart, and a gateway and a controller shared an address, with clocks a day apart. That address's vote is its newest heartbeat's, and it decided the median. So the date swung in step with the heartbeats, and gateways were given a date 20 s later than stores were. The seed was not checked to its end | An expected failure scripts the swinging date, and it is a known issue. It confirms [an earlier guess](known-wrong-answers-settled.md#failures-traced). Real nodes with one address nearly always have one clock, but to give simulated ones that would change many seeds |

## The scenarios of scale

All ran at full size, on 650457dd as `scripts/release` builds it, with their data in memory. **There were no cores to spare**, and some ran beside each other. So their times, which are longer than
[an earlier release's on a quiet host](scaling-scenarios.md), neither show a slowdown nor rule one out. None found a wrong answer or a lost write.

| Scenario | Load average | Result |
|---|--:|---|
| `bloat` | 163 | Passed. 10,015 executors wrote in 350 s, and all 439,817 writes counted once. Metadata was as with one writer: 0, 9, 10 and 15 bytes, with a peak of 295 for the contested member. Tokens had 50 characters at the median, and 82 at most |
| `gaps` | 190 to 270 | **Hung** at 899 kills, and was stopped. Slots whose executors keep dying young move to other machines, and the scenario knew its victims by their first addresses. It goes by slot since 4d5d129e |
| `gaps`, by slot | 66 to 102 | Passed. 3,000 kills in 94 s struck 20,352 requests. None of 122,902 failed, and the slowest took 250 ms |
| `shrink` | 140 to 270 | Passed. 3,000 listened in 4.0 s, and the largest idled in 8.9 MiB. They became 300 in 13.1 s, as 12 storage nodes became 6 in 31.9 s. None of 6,018 and 36,244 requests failed. Short ones' p99 was 248 ms for reads and 271 for writes |
| `wake` | 185 | Passed. 13.9 ms at the median and 23.6 at worst, of 20. Back to zero in 2.1 s |
| `rollout` | 185 | Passed. 100 deploys took 113 ms at the median. None of 22,013 requests failed |
| `storage` | 185 | Passed. To 24 nodes in 2.2 s, and back in 34.9. None of 16,630 requests failed |
| `evening --shape step --seconds 24 --rate 16000` | 144 to 177 | Passed, as it has no limits, but **missed 33,190 requests**, nearly all in the nine seconds after the step. A build shared its cores |
| The same | 40 to 58 | Passed, and missed none. After the step, reads' p99 was over 20 ms in 5 seconds of 16 |

`bloat` needed 33,000 kills for its writers, and 350 s where it once took 90. Local routing, which keeps few executors busy, has come since, and may be why. To try that, the running cluster was set to `--routing global`
after 310 s. The run ended too soon afterwards to tell.

Both runs of the step had six executors before it and after it, so neither shows the fleet growing. Why it did not grow in the first was not traced.

## The test of misses

`neither_a_change_of_shards_nor_a_frozen_relay_makes_misses` [fails on a quarter of its seeds](known-wrong-answers-settled.md#failures-traced). With its operator mended, its frozen relay stalled pages in only 5 of 82 runs,
and each of those five had over 100 misses. All were of calls that the stalled machine's gateway had rightly sent to the others. No cache lost a key.

`…_costs_a_cache_its_keys` freezes a relay that feeds a cache, and allows no miss of a key that a cache had read before. Seeds 1 to 81 pass, of which 42 to 81 were first run on its final form.
If relays do not replay it fails: on its p99 at a change of shards, and with 2,688 repeated misses at the freeze.

| Earlier form | Why it failed |
|---|---|
| It wanted pages to stall | In about two runs of five none does |
| It wanted keys first read during the freeze to be kept too | Up to 22 of them were missed again. Why was not traced |

Another check found it looser in two places: up to 739 first misses in the freeze's first 300 ms, and an operator that does not ask an absent controller. So **the old test stays, unchanged**, and a change of messages can still make it fail.
