# Stalls near the top rate: a late driver, and cores that were divided

**Problem.** With a quarter less CPU a request than 282b1eab, [three runs of three failed](runs/top-rate-after-the-speed-work.md) on one or two windows, twice the first. Writes' p99 had risen from 19 ms to 29.

Unless it says otherwise, each table is from 8 cores of a quiet virtual machine, with a `quick` build and `hence bench` on about a million users. Variants took turns of 3 s in one run, in random order, six or seven times each,
and a turn's first second is left out. p99 is that of the median second, and of the worst. CPU is all the time in which the cores were not idle. No run had a wrong answer.

## The first window: the driver starts late

We recorded every context switch while a copy of the yardstick repeated trials of 10 s on one load. In each of the four bad starts that we looked into, **the driver's slowest thread sent its first request 78 to 103 ms late**.
Over all 14 trials, the p99 of its lateness was 4 to 32 ms in the first window and 2 to 9 in the second. (That host was slow, and tracing overloaded the cluster, so these may be high.)

The yardstick sets second 0 to be 50 ms ahead. It then reads two files for each of the system's threads, and each of its own threads sums over all users. On a crowded host the first took 14 to 33 ms for our 275 threads, and the sum 17 ms
for the users of 26,000 requests/s and 25 ms for those of 36,400. What is overdue then comes in one burst. So **the higher the rate, the later the start**, whatever is being measured.

A window passes if at most 50 ms' worth of its reads take over 20 ms. After a start that is L ms late, at a utilization of ρ, the late ones are about (L − 15) / (1 − ρ) ms' worth. Stopping `hence bench` for 40 ms at ρ = 0.7 gave the 30 ms that this predicts:

| After 40 ms of silence, at 32,200/s; four windows of 5 s each | Reads' p99, best to worst |
|---|--:|
| As it is | 25 to 37 |
| Flow-control windows that do not shrink in the silence | 27 to 36 |
| Windows fixed at 256 calls | 32 to 55 |
| The newest call first, once the oldest has waited 5 ms | 25 to 43 |

None was kept. Newest first should have confined the harm to the burst itself. Probably the queue moves into the executors as the window opens, and cold pages wait there on each of their trips.

A store kept 22 worker threads, of which three or four work. It now starts them at need, which halves a local cluster's threads. **That makes Hence no faster.** It only lets this driver start an estimated 7 ms sooner.

## Writes, and the other windows: divided cores

The same trace had stores and relays waiting 10 to 36 ms for one of the two cores that [the division](the-hop-to-an-executor.md) gave them. On a crowded host, those two were 7 and 15% idle while others were 30% idle.
The division went by the CPU that each group *used*, so a group that was held back never seemed to need more. And it took seconds to change, where a fold or a burst of misses lasts a tenth of one.

| 37,100 requests/s | CPU, µs | Reads' p99, ms | Writes' |
|---|--:|--:|--:|
| Divided, as it was (03ac5f14 has it) | 171 | 24; 44 | 43; 97 |
| The same, and gateways and caches may use storage's cores. The next six add to this | 164 | 17; 33 | 38; 67 |
| Each storage node may use one more core | 177 | 17; 36 | 28; 46 |
| Only stores are confined | 180 | 16; 26 | 28; 47 |
| Executors share their machine's two cores | 170 | 16; 24 | 30; 51 |
| Ordinary time slices, not 0.1 ms | 166 | 16; 25 | 33; 52 |
| Storage may use all cores | 173 | 15; 19 | 28; 59 |
| Both of those | 171 | 11; 18 | 26; 37 |
| **Not divided** | 177 | 12; 20 | 25; 42 |

| 40,700 requests/s, on another such machine | Slices | Window | CPU, µs | Reads' p99 | Writes' |
|---|---|--:|--:|--:|--:|
| Not divided | Short | 4 ms | 164 | 12; 39 | 25; 42 |
| Not divided | Ordinary | 4 ms | 163 | 12; 16 | 25; 45 |
| **Not divided** | **Ordinary** | **2 ms** | 166 | 10; 13 | 22; 31 |
| Divided, but storage may use all | Ordinary | 4 ms | 155 | 13; 17 | 25; 36 |
| The same | Ordinary | 2 ms | 163 | 13; 15 | 25; 41 |
| Only executors are pinned | Ordinary | 4 ms | 154 | 12; 16 | 24; 37 |

So the division is gone (d00f2498), short slices are only for machines that pin, and the window stretches to 4 ms only from 85% busy. Pinning executors alone would save 5% of the CPU, and is worth another try.

**Wrong guess, twice.** The division was chosen on a crowded host, where "storage free" had the worst p99 of all. On a quiet one it is among the best. Nothing about tails can be learnt on a host whose driver is late by more than the limit.

## Overload

Undivided, the cluster answered all of 56,000 requests/s over HTTP/1.1. Offered 62,000, 67,000 and 78,000 for 4 or 5 s each, it answered 57,000, 58,000 and 62,000. So **at a third over the most, it answers no less**.
With executors and gateways confined, the last step fell to 50,000. That is one run each. Refusals were not made cheaper, and over HTTP/2 on three cores [they had cost more](the-hop-to-an-executor.md#overload-the-aim-was-missed-on-a-small-machine).

## Pinning

On separate machines a tunnel's threads, at a higher priority, shared cores with pinned ones, which then waited for up to 28% of the time. A thread now lets go of a core for which it waits longer than it did while free, and senders claim none. Neither was measured by itself.

## Smaller stalls

- Making a huge page held a core for 7 to 8 ms, and the executor that was pinned there waited 10 to 14. An executor that is not pinned can be moved.
- The kernel of these machines drops files from its cache after a minute without use (DAMON), so stores may read from disk though memory is free.

## The trained build

With fat LTO, `scripts/release` had never reached its end: each link took minutes on one core. With thin LTO and half as much training it takes 11 minutes on a crowded host. What fat LTO would add was not measured.
Both builds must have one Cargo profile, since that is hashed into the symbols by which the counts are found.

## What is left

In a trained build at 17,000/s, the largest symbol of ours was the recall of memos, with 4% of the cluster's CPU. The interpreter had 2.5%, and nothing else over 1.2%. Waking and switching threads had about 16%, and the rest of the gateways' time in the kernel 10%.
Native ids, and heaps on huge pages, had [each been put at under 3% of a request](memos-on-a-fleet.md#wrong-guesses-and-what-was-left), and were not built. Controllers take 3%.
