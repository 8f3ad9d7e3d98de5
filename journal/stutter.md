# Machines that stutter: refusing calls while half idle

**Problem.** A run at 48,000 requests/s [refused 11% of them](runs/steady-after-the-trained-build.md) while its host stole a tenth of its cores, and 60,000/s did better. On 28 serving machines whose hosts stole a third of the time
that they wanted, 3 to 8% of calls were refused while the machines averaged 44% busy. We suspected a state that keeps itself going.

## The cause

It does. Three things add up.

1. A thread that loses its core for 20 ms makes every call wait for it. Windows took that for a queue, and narrowed. That shortened no wait, so they went on narrowing, and executors idled between stalls.
2. A window was at most twice its last round's peak, so one round without calls set it back to 64, just before the clump that follows a gap.
3. A queue that sheds holds one window's worth, for 30 ms. Any clump overflows that, and each refusal made it shed for 3 s more.

## What was built

[Flow control](../docs/internals/flow-control.md) has the rules. A wait is excused if answers paused for as long and a later call got straight through. The peak that bounds a window fades by a tenth in a round.
And under a stutter, a queue stops shedding once it refuses few.

The simulation is `overload::stolen_time`. Every host of a serving machine runs and stalls by turns, for 5 to 40 ms. Calls stop for 50 to 100 ms about eight times a second, and then come together. The load is a share of the capacity that is left. Each row adds to the one above, and is of seed 1.

| | Refused at 70% | Served at 200%, of the capacity | Its p99, ms | Refused at 70%, from 1 s after that |
|---|--:|--:|--:|--:|
| As it was, but for the [new threshold](bugs/overload-tests-without-margin.md) | 7.1% | 56% | 101 | 27%, with no end |
| Waits are excused, and the peak fades | 0 | 89% | 254 | 3.6% |
| **Shedding ends when it refuses few** | 0 | 89% | 254 | 0 |

The fading peak was not measured alone. With seeds 1 to 6, nothing was refused at 70%. Seed 3 served only 82% in the overload, where the test asks for 85.

On real processes, a program at real-time priority took 40% of each of six cores, in slices of 10 to 30 ms. The load was 16,000 requests/s, and 40,000 for 3 s. Each build ran once, and the new one had other changes too.

| | Before | After |
|---|--:|--:|
| Refused before the burst | 0 | 0 |
| Refused a second, in each 4 s after it | 22; 58; 302; 28 | 0; 0; 0; 0 |
| The host's own stealing meanwhile | 2 to 9% | 0 to 3% |
| Reads' p99 in the burst, ms | 189 | 369 |

**The price** is in that last row. While a stuttering machine really is overloaded, its windows open until a queue stands, and close 300 ms later.

## What failed

| Option | Result |
|---|---|
| Excuse any wait that is followed by none, with no look at pauses | A window's own cut drains a real queue too. It learnt 30 ms at the onset of an overload, and `a_burst_into_half_warm_caches…` had a p99 of 130 ms, against 100 |
| Excuse only the second longest such wait | That test still failed with three seeds of four, and stuttering machines served about 82% |
| Count an excused wait as 8 ms, so that windows open gently | The overload's p99 fell to 182 ms, but it served 82%, and 75 calls were refused at 70% |
| Let a shedding queue hold more, and for longer, by what is excused | 2.2% were still refused after the overload |
| A queue stands after 200 ms; at most 40 or 60 ms is excused | The first refused 0.3% at 70%. The second changed little |
| Let a window double only once in a round trip | The overload's p99 was 210 and 262 ms, against 254 and 255 |
| A target of 30 ms for all | It [helped on real machines](runs/the-peak-with-full-caches.md) up to 40% of stolen time. It was not built in, as every overload would wait 20 ms longer |
| Count only the least wait of late, as on the way to stores | Reasoned. It sees an overload 100 ms late, by when a window has grown fourfold |

**Wrong guess:** that refusals had become dearer than answers. A gateway's time for a request hardly changes with its answer, since most of it is TCP. Cost for each *answered* request rises only because the refused ones are charged to it.

## More margin

With seeds 1 to 10 the overload's test failed three times: twice by serving under 85%, and once by refusing afterwards. Executors idled, as windows were cut for the piles that stalls leave. Each row is of the nearer distance.

| | Seeds | Served, mean and least | p99, ms | Seeds with refusals afterwards |
|---|---|--:|--:|--:|
| A queue stands after 300 ms, and an excuse fades by 1/16 in a round | 1 to 10 | 88%, 81% | 245 | 2 |
| It stands after 450 ms | 1 to 10 | 91%, 88% | 270 | 0 |
| It fades by 1/32 | 1 to 10 | 90%, 85% | 256 | 0 |
| A shedding queue holds more, by what is excused | 1 to 10 | 91%, 88% | 267 | 1 |
| **It stands after 450 ms, and fades by 1/32** | 11 to 30 | 94%, 89% | 266 | 0 |
| 400 ms, 1/24, and the longer queue | 11 to 30 | 98%, 94% | 314 | 0 |

The last serves most, but adds a rule and 50 ms to the overload's p99.

## With storage that stutters too

The scenario was run once more with a quarter of its calls writes, some cold pages, and the storage machines stalling in the same way. Nothing was refused at 70%. The overload's p99 was 309 and 450 ms, at the two distances, and 5 and 0 calls of 15,560 were refused after it.
With only storage stalling, nothing was refused at all. Waits for a ledger or a store are excused only by as much as the waits for CPU show.
