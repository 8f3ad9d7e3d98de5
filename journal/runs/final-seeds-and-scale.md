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
