# `steady.json`, after the work that followed the peak

**A request takes 9% less CPU than on 424dc34a.** That wins back [what the fixes had cost](the-fixes-after-424dc34a-timed.md). The goals of 94 µs and of 60,000 a second were missed.

Each run is the yardstick's, with default settings and the trained release build. The system had cores 0 to 7 of a virtual AMD EPYC that did nothing else. No run had a wrong answer.

## In turns, at 42,000 a second

| Turn | 424dc34a: reads' p99; writes', ms | CPU µs a request | GB | cad9c26f: reads' p99; writes', ms | CPU µs a request | GB |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 9.1; 22.2 | 131.5 | 12.6 | 7.0; 18.2 | 116.1 | 12.5 |
| 2 | 8.6; 20.9 | 134.7 | 12.7 | 7.6; 20.1 | 125.2 | 12.5 |
| 3 | 7.6; 19.7 | 125.8 | 12.3 | 7.5; 19.3 | 119.9 | 12.5 |

All six kept the limits. The gains by turn are 12, 7 and 5%. The new build's worst run is only just below the old one's best.
The new build also has a fresh profile and a cheaper Murmurline, and those were not timed apart. Six runs at a higher rate did not fit the hour for which the machine was lent.

## At 60,000 a second

One run of cad9c26f, on another machine, **failed 36 of its limits.** Over 1% of its reads and of its writes were not answered, and a request took 121 µs. At that cost the rate needs 91% of the eight cores.
Its cores waited 21 s for their host, against 2 to 5 in the runs above. No rate between the two was tried, so this build's top rate is not known.

## What stands in the way

No one part is large any more. Each role was to lose a third, and none did.

| Role | What its changes gained, untrained | What is left |
|---|---|---|
| [Gateways](../waiting-for-memory-in-the-gateway.md) | 5 to 9% | The kernel has 56% of HTTP/1.1's cost |
| [Executors](../what-is-left-in-an-executor.md) | A fifth in a loop, but 2 to 3% in a cluster | Waits for memory, and code that has left the processor's caches between turns. No function has over 9% |
| [Stores](../folding-by-piles.md) | 14 to 21% of folding, and nothing in serving | Four fifths is serving reads, which wait for memory |
| Caches | Nothing clear on one machine | |

The floor of 47 µs was not counted again. Routes and live queries were timed with the gateway's changes alone, and were 1 to 4% cheaper. Indexes, jobs and the two clients were not timed.
