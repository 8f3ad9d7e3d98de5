# The top rate, bursts and faults on twelve machines

**The floor of 1,400 requests a second for each core is not met.** The best rate that kept the limits for a whole step was 43,000/s on 48 cores, or **900 a core**.
On a faster set of machines, single windows kept them at 88,000/s, or 1,830 a core, but no whole step did. [The output](twelve-machines.txt) has every window.

Eight machines served and four stored, each with four cores and 16 GB. Three of the four were also controllers. All settings were the defaults, except for two ledgers.
Five more machines ran `scripts/overload` with `HTTP2`. Users had 100 follows, 5% of requests were cold pages that all missed the cache, and an executor was killed every 4 s.
A round trip took 2 to 3 ms when idle, through a tunnel that uses the machines' own cores.

**The machines were virtual, and their hosts were busy.** In most runs some machine lost 18 to 44% of its time to its host, and which one changed from minute to minute.
One machine in eight is more than the slowest 1% of reads. A driver's lateness counts as latency too, and the p99 of reads rose and fell with it.

## The top rate

| Set | Commit | Requests/s | Reads' p99 in each 5 s, ms | |
|---|---|--:|---|---|
| 1 | fd030e1 | 64,000 | 39, 30, 31, 21, 19, 21 | One driver lost 27% of its time. Half of the posts on pages were from the load |
| | | 72,000 | 26, 21, 36 | |
| | | 80,000 | 33, 21, 24 | |
| | | 88,000 | **19, 18**, 30 | In the first two the drivers were on time |
| | | 96,000 | 27, 30, 40 | Serving machines were 56% busy, and storage 48% |
| 1 | fd030e1 | 68,000 | 38, 33, 31, 29, 25, 19 | With that driver replaced, and pages turned over. A serving machine lost 33%, and stores were merging on disks that were nearly full |
| | | 76,000 | 21, 31, 24, 28, 19, 25 | |
| | | 84,000 | 28 to 1,155 | 212,000 were refused. One gateway got almost no CPU for 2 s on an idle machine, and we do not know why |
| 2 | 49931e9 | 50,000 | 24, 26, 23, 23, 23, 21 | Two threads on each driver, which were too few |
| | | 70,000 | 25 to 48 | |
| | | 79,000 | 27 and up | The drivers fell behind by over a second |
| 2 | 49931e9 | 36,000 | **17, 16, 15, 13** | Three threads on each driver |
| | | 43,000 | **15, 14, 14, 15** | Writes' p99 was 33 at most. There were 45 users for each request a second |
| | | 50,000 | 26, 32, 33, 26 | A serving machine lost 25% of its time in this run |
| | | 58,000 | 28, 29, 27, 24 | |

Set 2 was slower at everything: the same driver took 69 µs a request there, and 48 on set 1. Rings and huge pages [were removed](../what-each-mechanism-earns.md) between the two commits, so
these runs cannot show what that cost here. Three serving and three storage machines, on quieter hosts and with [threads pinned](../pinning-threads.md) from outside, had a p99 of 12 to 14 ms at 1,250 a core, in turns of 6 s.

| µs a request | Whole machines | Executors | Gateways | Caches | Stores | Relays | Ledgers |
|---|--:|--:|--:|--:|--:|--:|--:|
| Set 1, 92,000/s | 277 | 73 | 30 | 18 | 28 | 7 | 6 |
| Set 2, 43,000/s | 539 | 134 | 64 | 34 | 44 | 13 | 15 |

Most of the rest is the tunnel. A profile of a serving machine is flat: the largest function, `Memos::recall`, has 5% of its busy time.

**With a quarter of the memory.** Each storage machine held 14 GB, and all of its processes and the kernel's cache were left 3.4 GB. Reads' p99 was 16, 14, 15 at 36,000/s, which is **750 a core**,
and 17, 18, 21 at 43,000. Reading the disk took 24 µs a request, against 6. The virtual disks may have been cached by their hosts.

**Loading.** 17 GiB of lines took 107 s on four stores, and made 56 GB with three copies. 7.5 GiB took 60 s on three. Before [the changes](../quicker-loading.md), 27 GiB took 432 s on six.
For each store that is about four times as fast. A load that filled the disks to three quarters was refused for want of room, and succeeded when sent again.

## Bursts and faults

Two of set 2's serving machines were then made storage, to give six of each, behind HAProxy on eight drivers. We took the peak to be 36,000/s, which is only 6,000 for each serving machine.
**Even 60% of that often broke the limits with no fault**, with a p99 of 22 to 37 ms, so "never" says little. Most events ran once, not three times.

| Event | Result | Floor | |
|---|---|---|---|
| Cold start, three runs | The longest read took 297; 383; 416 ms. Refusals ended after 18; 1; 2 s. Limits held never; never; from 24 s | 500 ms; 15 s; 60 s | Met in one. The first ran just after the kernel's cache had been emptied |
| A serving machine is killed | No refusal. After 2 s, p99 was at most 25 ms, and 59 after its return. Limits never held | None after 5 s; 20 s | **Limits missed** |
| It is frozen, two runs | Refusals for 2 s; none. After 2 s, p99 was at most 96; 22 ms. Limits never held while it was away, and never; 2 s after its return | The same | **Limits missed** |
| A storage machine is killed; frozen; slow | No refusal. Reads' p99 57; 25; 62 ms. The longest write 227; 219; 146 ms | No refusal; 1 s | Met, and the goal too |
| A zone is cut off | 6,740 refused, the last after 19 s, and 1,077 in the 3 s after the healing | 15 s | **Missed** |
| Twice the peak | 177% answered. The drivers could not send it all, and were up to 1.7 s late | 80%; 10 s | Recovery not shown |
| Floods of CPU; misses; writes; fan-outs; chains; another app | No refusal of other functions. Their p99 was 54; **191**; 19; **136**; 57; 45 ms | The old mechanism had 83; 43; 29; 48; 36; 54 | **Worse** for misses, fan-outs and chains |

Five times the peak, stalls and a destroyed store were not run again. A frozen store now shows much less than when misses went through relays (25 ms, against 169 to 208).
A flood of misses shows more (191 ms, against 34 to 53). Cache servers now split and send those reads themselves, in order of arrival, which may be why. We did not profile it.

## One run reported a wrong answer, and it was ours

The second cold start failed its check: all 20 viral posts had more reactions than the run had sent. We had started it while the run before still had 20 s to go, and that run's users
saw the new posts and reacted. That run's report counts a sample of posts, and three of the 20 are in it. Their excess was 277, 316 and 93 reactions and 22, 19 and 10 replies,
which is exactly what it had sent to each. No other run had a wrong answer.
