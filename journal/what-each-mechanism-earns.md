# What each mechanism earns

**Problem.** Rings, packing and huge pages each went in on the strength of a profile or of a few runs at a low rate, and much has
changed around them since. The rule now is that one stays only if it saves 3% of the cluster's CPU under heavy load, or clearly helps p99.

| Without | CPU a request | Reads' p99 | Verdict |
|---|---|---|---|
| Rings, with a Unix socket in their place | +1.0% | +0.1 to +1.6 ms, of about 11 | **Deleted** |
| Huge pages, for executors' heaps and for code | +1.4% | −0.7 to +0.1 ms | **Deleted** |
| Packing and spares | +10% with the nine executors of the default; nothing once all are needed | About the same | Kept |
| Memos | +21 to +56% | Up to twice as long | Kept |

## Switching each off in turn

An independent check offered the target's proportions (27 users for each request a second, 100 follows, 5% first visits) to a local cluster on
8 cores, at 4094c78 with switches added. Each run loaded once and then changed variant every 20 s, with the base in every third turn. A turn's
first 5 s are left out, and an executor was killed in each. No answer was wrong. [Every turn is listed](runs/what-each-mechanism-earns.txt).

The table has the whole cluster's CPU a request against the mean of the base's turns before and after, in per cent, and then reads' p99 in ms:
the median and the worst of the 5 s windows.

| Requests/s, executors | 20,000, 6 | 27,000, 9 | 30,000, 6 | 24,000, 6, another host |
|---|---|---|---|---|
| The base, in µs | 177 to 245 | 177 to 188 | 166 to 186 | 117 to 151 |
| TCP for rings | −3, +29, +11, +15 | +7, +5, 0 | +8, −2, −3 | −7, 0, −16 |
| No packing or spares | +6, +22, +6, +6 | +13, +11, +7 | +7, −4, −6 | +16, −1, +16 |
| Executors' heaps on small pages | +9, +3 | −4, +5 | −2, +7 | |
| Code on small pages (no change: see below) | +2, −9 | +2, 0 | −5, +2 | |
| No memos | +21 | +27 | +25 | +56 |
| p99: the base | 6.0, 7.2 | 7.0, 9.3 | 8.2, 11.5 | 6.7, 7.6 |
| TCP for rings | 6.4, 7.8 | 7.6, 8.4 | 7.8, 8.7 | 5.8, 8.9 |
| No packing or spares | 6.1, 7.0 | 7.3, 9.6 | 8.1, 8.7 | 6.6, 15.8 |
| Executors' heaps on small pages | 6.5, 7.0 | 6.8, 7.9 | 8.0, 9.3 | |
| No memos | 7.3, 7.6 | 9.6, 13.8 | 16.1, 39.3 | 6.8, 10.2 |

At 30,000/s the cluster used 5.4 of its 8 cores. That is **short of the top rate**, which these runs did not look for. A first run at that rate, on
a host that kept its cores waiting, was overloaded in every variant and decides nothing.

**These turns cannot resolve 3%.** On the first host the kernel gave the program's code no huge pages at all, so that row compares the base with
itself, and it ranges from −9 to +2. Only packing and memos stand clear of the noise.

## Side by side

So the two close cases were measured again in ways that give both sides the same noise. First, three builds ran at the same time, each on 8 cores of one host, and
changed cores between runs: ce416a9, that without rings, and that without huge pages too. This was `hence bench` at 30,000/s for 25 s, with an executor
killed. It had **only 120,000 users and no cold pages**, so executors' heaps were smaller than at the target's proportions. Whether code had huge pages was not recorded.

| Three runs | CPU a request, µs | Reads' p99, ms | Memory, MB |
|---|---|---|---|
| Rings and huge pages | 180.0, 174.7, 180.4 | 11.4, 12.6, 9.3 | 1,797, 1,814, 1,775 |
| Unix sockets | 182.1, 177.1, 181.1 | 13.0, 13.4, 9.4 | 1,817, 1,818, 1,744 |
| **Unix sockets and small pages** | 183.9, 177.7, 186.2 | 12.5, 13.5, 8.7 | 1,629, 1,609, 1,619 |

Second, at the target's proportions and 16,000/s, each executor of one cluster drew its kinds of page as it started, and all got equal shares of the
calls. This is its CPU a call over the mean of all six in the same 5 s, for each executor that was measured for a minute or more:

| | Code on small pages | Code on huge pages |
|---|---|---|
| Heap on small pages | 1.014, 1.005 | 1.012, 1.009 |
| Heap on huge pages | 0.985, 1.006 | 0.990, 0.991 |

So huge pages save an executor about 2%, which is under 1% of the cluster, and all of that is the heap's.

## What was decided

- **Rings are gone, and their Unix socket stays.** It needs no TLS, where a machine's own TCP links would, and it tells coalescing what is not new work
  from the network. TCP may also be dearer: +3.5% over all 13 turns, but with a range of 45 points.
- **Huge pages are gone:** an executor's earning them, the padding and collapsing of code, the allocator's giving memory back in 2 MiB pieces,
  and the alignment of the cache, which kernels give none by default. Nodes still refuse them, [for their pauses](one-background-budget.md).
  Executors' heaps left them first, in 6378d64, for the same reason: at 58,000 requests/s reads' p99.9 fell from 30 ms to 18, for about 1% more CPU.
- **Packing stays.** It gains nothing when a machine's load needs all its executors, as with two a machine at 30,000/s. But the scaler
  [starts one for each core](sizing-a-machine.md) long before that. Spares were switched off with it, and not measured apart.
- **Memos stay.** Without them the app ran each card's function for every request, and executors cost about two thirds more.

The two deletions together cost 2.4% (1.7 to 3.2), moved p99 by +1.1, +0.9 and −0.6 ms, and removed 500 lines.
Neither was measured on separate machines. 229a8d3 is the last commit with all of both.

**Wrong guess.** [Rings had won by a fifth](links-and-wake-ups.md#rings-against-tcp) of the serving roles' CPU in two runs of three. That was with
a window of 250 µs at most. With 1 to 2 ms a write carries a whole batch, and a ring's reader is asleep and needs its system call anyway.

## A later doubt

In [one later pair of runs](runs/top-rates-on-one-machine.md) on `evening.json` at 54,000 requests/s, a build with rings and huge pages took 125 µs a request, and one without either took 133.
Reads' p99 was 17.5 and 31 ms. That is more than the 2.4% above, and nearer the top rate. It has not been repeated, and should be before the removal is taken as settled.
