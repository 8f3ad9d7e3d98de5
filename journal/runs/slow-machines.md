# Slow machines at 60% of the top rate

**The question.** Do the limits, 20 ms for reads and 50 for writes, hold again within 5 s of each fault of `scripts/scenario slowness`? The goals are 2 s for a slow link or machine,
writes within 1 s of the disks' return, and no second over the limits for a slow or lost store.

**The answer.** Eight of the nine faults met the floor, the disks with nothing to spare. A slow serving machine did not: the limits held again after 2 s, and were broken later.
The backup and the leader took 3 s, and [with an hour's receipts](#with-an-hours-receipts) would miss the floor too. No answer was wrong in any run that ended. [The table](../../docs/internals/scaling.md#slow-machines) is the third series below.

**The method.** Plain release builds on a virtual machine of 32 cores that ran nothing else, on a shared host. Two rows ran at once, each with its driver on 16 cores, unless a row says otherwise.
The rate was 24,000 requests/s. The top rate was not searched for: 40,000 is the trained build's on 8 cores, and the most that this fleet was tried at, with 150,000 users.
No executor was killed, and a ledger had only seconds of receipts to copy. Seconds count from 1, and each pair is the worst second's p99 of reads and of writes, in ms.

## First series: fa4691e3, 150,000 users, 14 s

| Row | Seconds over the limits | Worst | Refused or lost |
|---|---|--:|--:|
| No fault | 11 | 42; 30 | 0 |
| No fault, at 34,000/s | 6 | 45; 75 | 0 |
| No fault, at 40,000/s | 4 | 81; 128 | 0 |
| `relay-link` | 1, 2 | 117; 311 | 0 |
| `backup` | 1 to 3 | 69; 182 | 0 |
| `leader` | 1, 2 | 77; 135 | 0 |
| `serving` | Cut off after 160 s | | |
| `store` | 11 | 45; 48 | 0 |
| `disks` | 1 to 4 | 1,507; 1,237 | 2,574 |
| `lost-store` | None | 10; 27 | 0 |
| `import` | 2 | 14; 71 | 0 |
| `copies` | None | 8; 28 | 0 |

- **The single stall** came after about 420,000 requests, at any rate. In a profile, each cache then took 85 ms to make all the huge pages of its next index. Since 015b170a they are made one by one.
- **`serving`** loaded its data through calls, as the driver had been given HAProxy's address (f1d2b83d).
- **The import's** second was that of its commit, when readers found stores overdue. It was not traced further.

## Second series: before and after 015b170a, in turns, 14 s

| Row | Users | Before: seconds over | Worst | After: seconds over | Worst |
|---|--:|---|--:|---|--:|
| No fault, at 34,000/s | 150,000 | 6 | 47; 85 | None | 6; 28 |
| No fault, at 40,000/s | 150,000 | 4 | 61; 91 | None | 13; 31 |
| `store` | 150,000 | None | 6; 27 | None | 20; 33 |
| `serving` | 150,000 | 1 to 6, 8 | 958; 766 | 1 to 13 | 414; 582 |
| No fault, at 34,000/s | 150,000 | 5, 6 | 102; 40 | | |
| No fault, at 40,000/s | 150,000 | 2 to 9, 11, 12 | 95; 106 | | |
| `disks` | 816,000 | | | 1 to 6 | 2,327; 1,401 |
| `serving` | 816,000 | | | 12 of them | 430; 680 |

Every `serving` and `disks` here missed the floor, with 11,000 to 14,000 and 3,854 requests refused or lost. In the last three of the six turns the drivers were 2 to 26 ms late, where they had been 1 or 2,
and four of those six runs were over the limits before any fault. So the third series gave these two rows the whole machine.

## Third series: 816,000 users, 20 s

The builds were ca955f34 with the changes from b8912349 to 53e226ce. The last of those was left out of the rows marked †.

| Row | Cores | Seconds over the limits | Worst | Refused or lost |
|---|--:|---|--:|--:|
| No fault | 16 | None | 7; 36 | 0 |
| `relay-link` † | 16 | 1, 2 | 104; 253 | 0 |
| `backup` † | 16 | 1 to 3 | 146; 148 | 0 |
| `leader` † | 16 | 1 to 3 | 22; 101 | 0 |
| `serving` | 32 | 1, 2, 15, 16 | 354; 477 | 9,747 |
| `serving`, with 150,000 users | 32 | 1, 2, 17, 18 | 297; 506 | 8,645 |
| `store` † | 16 | None | 4; 31 | 0 |
| `disks` | 32 | 1 to 5 | 2,073; 1,352 | 2,988 |
| `disks -- --connections 4096` † | 32 | 1, 2 | 121; 487 | 0 |
| `lost-store` † | 16 | None | 15; 29 | 0 |
| `import` † | 16 | None | 7; 28 | 0 |
| `copies` | 16 | None | 13; 30 | 0 |

- **The backup** was replaced after 1.8 s. Its machine also had a cache's relay, which was left after 2.8 s.
- **After the disks,** the first stalled writes were logged as answered within 0.1 s, in the two earlier series. But they take all of the driver's 1,536 connections in about half a second, so reads queue in the driver, and that queue takes 5 s to clear.
  With 12,288 connections it took 2 s. Gateways also [log refusals](#refusals-while-disks-stall) during the stall, which are not counted here.
- **In [the serving machine's later stall](#the-serving-machines-later-stall)** the driver itself was 82 and 225 ms late, and 1 or 2 ms in the seconds around.
- **Counting a gateway's long turns** (53e226ce) gained little. It was found slow after 1.6 and 1.8 s, against 1.9 twice. We had expected about 1.1.

## The serving machine's later stall

`scenario slowness serving --rate 1000 --users 5000 --seconds 40` ran twice on 650457dd's nodes, on four crowded cores, while `ss` counted connections and packets each second.
The runs were over the limits for 39 and 6 seconds, and before the fault too, so only their counts mean anything.

- **The slow machine is not let back in.** HAProxy sent it no call from the third second to the fortieth. The first run was counted only from the tenth, with the same result.
- **The driver's pool had a fault.** HAProxy closes the connections of a burst once they have been idle for 10 s. The next call to take one failed, and its thread then dropped all its idle ones, sound or not.
  In the first run 146 went within a second, when 7 were opened. The driver now sees that a connection is closed before it sends, and replaces only that one. In the second run 5 and then 40 went, as just so many were opened.

**That this was the whole stall is not shown.** It fits the time, 13 to 15 s after the burst, and that no row without HAProxy had one. But to close a thread's 512 connections takes about 7 ms of CPU, and to open as many 13, which is far from 225.
The row has not been run again at its full rate, so it still counts as a miss.

## Refusals while disks stall

With `disks --rate 3000 -- --mix timeline=40,react=60`, all three gateways began to log refusals for want of `cpu` after 1.6 or 1.7 s. That is the 1.5 s after which the driver hangs up on a write, and the 150 ms for which a queue may keep such a call.
So these are calls that nobody waits for any more. A stall alone makes no queue shed.

A gateway learns what calls wait for only from their answers, and stalled writes have none. So it names what the function last queued for. To name the ledger, executors would have to report on calls that are still under way.
It now [names nothing](../bugs/abandoned-calls-blamed-the-cpu.md).

## With an hour's receipts

At 24,000 requests/s the ledger saves about 2,900 writes a second, which leave 700 tables in an hour. A successor asks for one table at a time, and 2,400 [took about 10 s](../finding-a-receipt.md).
The ledger's `fleet::times_to_leave` copies them at that speed in simulation, with one seed, while a member runs for 20 ms of each 100. These are the seconds until it is left:

| Tables | The leader | The first backup | The second backup |
|--:|--:|--:|--:|
| 80 | 4.6 | 4.6 | 3.0 |
| 240 | 8.0 | 3.9 | 8.3 |
| 700 | 18.4 | 6.5 | 18.8 |
| 2,400 | 57.4 | 16.2 | 57.1 |

So **both rows would miss 5 s**. A successor asks the second backup first, and keeps any source that answers within a second, even the slow member. When it was made to begin with the first backup, those two columns changed places.
The leader's did not change. From the code, that is because backups turn down a stretch that they do not yet know to be saved, and the successor moves on to the leader.
To pass over the slow member would take the worst cases to about 7 and 16 s, and still miss.

**That was built later.** A copy turns from a member whose answer took 20 ms, and four times as long as the quickest. All three columns are now 3.0, 4.0, 6.6 and 16.3 s at most, so the worst case fell from 57 s to 16.

Leaving the member before the copy was tried too, and took 1.5 s for a backup at any size. It was not kept: `hence verify` then finds two whole copies with nothing failed, which is [the bug that waiting had mended](../bugs/ledger-moves-delay-convergence.md), and three tests of moves failed.
Asking both sound members at once might halve the copy, and was not built.

## On a crowded host

With loads of 18 to 160, six runs at 1,000 to 9,000 requests/s served to try the scenario and to take the profile. `backup` was over for 2 s of 8, and `serving` for 4 of 6, 2 of 8 and 14 of 20.
Another `serving` was stopped while it loaded through calls. The profiled run had no fault, and was over for 54 s of 55.

`scenario guard` on six cores answered 2,700, 6,000, 6,400 and 6,400 calls a second from 16, 64, 250 and 1,000 clients. Calls on other values had a p99 of 15 to 43 ms, and none failed.
On 3895a386 a timeline's median was 0.45 to 0.64 ms with no unfollows, and 0.42 to 0.49 after 50,000. A map of 100,000 was drained from its front at 15,900 a second.

The five outside cases about load pass on a `quick` build of 3895a386, the import's and the slow link's on six cores. On fa4691e3 those two had failed on two cores, where they need four:
the import's refused 151,039 requests, though it kept its caches, and the link's details were not kept. A third failed there because `Hence-Load` was the whole host's, which has been fixed since.

## What moved on the fleet

From the logs of [the whole peak](the-whole-peak.md), where about a third of the 124 serving machines lost over a tenth of their time in any second of the second try:

| What | Found |
|---|---|
| Gateways | Two fell idle in the second try, as an ejected one does. Each had lost about half of its time or more. Ejections were not logged then |
| Shards | Caches left a relay 735 times in that try, and 401 of those left the same three of 69. No shard was emptied by such a move, though 9 may have been in the first try |
| Executors | Those of 23 machines were moved in the first try, just after their shards had been emptied. The five caches that were recorded were up to 100% busy then, and their executors starved. Since 8c0d8035 a busy server does not say that it is slow |
