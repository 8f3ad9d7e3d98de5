# Where a read waits in a cold start, and what a lost machine costs

**Problem.** Two floors of [flow control](steering-by-queues.md) were missed. In a step from no executors and empty caches, reads waited over
500 ms. And the limits did not hold after a serving machine was lost or came back.

**Method.** `scripts/overload`, over network namespaces on one quiet host, with round trips of 3 ms from a forwarder in user space. Three storage machines shared
five cores, and there were 544,000 users. *Small* is four serving machines of two cores behind HAProxy, and *large* is two of four cores, with `HTTP2`. The driver
filled before the cluster did, so **we found no peak**, and the loads are not known to be 60 or 70% of it. Above 16,000/s there are fewer than 27 users for each request a second.
No run gave a wrong answer.

## Four causes

| Cause | How we knew | Change |
|---|---|---|
| The driver and HAProxy stall at each doubling of their tables of descriptors | The driver sent 175 to 313 ms late in the first second. A doubling took 15 to 60 ms | They grow the table at the start, as nodes did already |
| Newest first starves the oldest calls, if a queue grows by fits | A log of each round: the backlog was never over 130 ms of work, and reads waited for twice that or more | It begins only with the second busy round of growth, and ends at a wait of 200 ms |
| A machine has one executor until a heartbeat and a round have passed, or 250 to 500 ms | Read in the code | A gateway reports a backlog at once, and it counts as one busy core |
| HAProxy's slow start moves users about when all machines are new | With six dummy servers, 68% of users were not on their final machine after 5 s, 57% after 10 and 26% after 20 | It is skipped while the first machine and the last are both new. None moves now |

The two sides of each row ran in turns. The changes were not all measured apart.

| The longest read or refusal, ms | Before | After | Refused before | After |
|---|---|---|---|---|
| Small, 19,600/s: descriptors, executors and the end at 200 ms | 778; 696; 541 | 283; **672**; 311 | 0; 0; 0 | 1,255; 0; 1,403 |
| Large, 23,800/s: the same, where descriptors are few | 272; 313; 371 | 315; 293; 307 | 3,630; 1,952; 1,551 | 1,223; 1,004; 1,180 |
| Large, with stores short: the later beginning of newest first | 291; 399; 338; 344 | 281; 352; 299; 315 | 36,162; 40,554; 6,884; 14,247 | 7,667; 29,346; 14,667; 16,854 |

In the run of 672 ms the driver was still 103 ms late, on three cores that it shared with HAProxy. In the first two rows, refusals ended within a second.
One whole event with all the changes, small, at 19,600/s and with stores short: the longest read took 502 ms, refusals ended after 14 s, and the limits held from 21 s.

The stores were short only in the later runs, where a read from one took 10 to 25 ms and not 5. Those had [pinned threads](pinning-threads.md), more of them than the five cores
that the stores shared, and older data. We did not separate the two.

**The goal of 200 ms is missed, and there is no hard bound.** Almost nothing is answered in the first 100 ms, while executors start and connections open. A queue cannot then refuse at a
fixed age, since a stall of 500 ms must cause no refusal and looks the same for a few rounds.

| Also tried | What happened |
|---|---|
| End newest first at 150 ms | One run had no refusal, and 266 ms. But under five times the capacity, calls were then answered after 200 ms and not refused before |
| Begin it with the third round | Five times the capacity had a p99 of 100 ms in the simulator, just over the test's bound |

## A lost machine

Small, at 9,600/s, one run before these changes: nothing was refused, and the limits held 1 s after the kill and at once on the return. Reads' p99 was 13.5 ms before, and 14 to 21
after the first second. So with misses going straight to the stores, a wholly cold page fits the limit if nothing queues.
**It was not run at a higher load, nor frozen**, so this does not show that the floor is met.

A slow start of 30 s still ends with most of that machine's users cold, if each calls once in 45 s. Two designs would spare it that, and neither was measured:

- **A longer one.** Two minutes would halve the cold share at its end, and keep the other machines loaded for longer.
- **Keeping a user where they last were**, with a stick table. No page would be cold that need not be. But balancers would have to share the table, and busy users would never return.

`hence bench` with several URLs has no slow start. Judge a return behind HAProxy.

## A cold page's CPU

We expected waste, and found a flat profile. On a busy host, with nine pages in ten cold, executors took 37% of the cluster's CPU, mostly to compute memos, stores 19%, cache servers 14% and relays 5%. No function
had as much as 4%, so nothing was changed.

A wrong guess was that data which fits in memory is read from memory. This host's kernel reclaims idle file pages, and 15 to 30% of the stores' files were not cached with half of the memory free.
Workers that read the disk took half as much CPU as the serving threads.
