# Leaders on a fleet

**Problem.** On [49 machines](runs/forty-nine-machines-again.md) ledgers moved twenty times a minute, and writes' p99 jumped with the moves. 2a311121 was meant to calm that, and did not:
[193 machines](runs/the-whole-peak.md) had it, and their 23 ledgers moved 66 and 70 times in the two minutes of most load, against 2 to 5 when idle.

## What the logs show

- **A leader that was left handed over to its first backup,** which often led another ledger, and once had just been found slow itself. With twice the packets that node was found slow in its turn.
  The 49 machines at one time had 14 leaders on 11 of 21 nodes. Leaders were evened out only among a ledger's own members, and not at all while one was busy. So even 15 idle ledgers on 15 nodes kept two on one.
- **Ledgers went back to slow hosts.** A host steals 10 to 70% of a machine's busy time for minutes on end, and an ejection lasted 30 s. The node then had fewest ledgers, and so was everyone's first choice. One was found slow 15 times.
- **A leader whose own network was full blamed one backup after another.** Former members stayed among the fellows, with debts that had stopped growing. This is from reading the code beside the log of one leader, which changed a backup six times in 66 s.
- **Seals were the leader's fault too.** In each of the three within five seconds, both backups were 130 ms late at once, and had its request to seal 13 to 85 ms later. The controllers shared those machines, so the
  registry took over 300 ms, and each leader took its seal back. **No ledger was without a leader for 2.3 s,** as we had thought: each stopped for 0.35 to 0.43 s after its seal, and was led while its next epoch was in doubt.

## The change

A ledger with 4,000 writes a second is *loaded*. It [puts a leader of its own first](../docs/operate/slow-machines.md#ledgers-with-many-writes), and ejections double for a node that relapses (48d36584).

`ledgers fleet::table`, an ignored test of the ledger's crate, runs five minutes on hosts that steal 1 to 40% of the time, in stops of 5 to 35 ms.

| Ledgers, nodes | Moves, before and after | Seconds in which some node led two | Worst p99 of a commit in 5 s, ms |
|---|---|---|---|
| 20, 24 | 141 to 40 | 281 to 0.7 | 60 to 60 |
| The same, another seed | 190 to 75 | 293 to 1.0 | 60 to 55 |
| 15, 15 | 167 to 13 | 300 to 0 | 60 to 60 |

**Packets and copies cost nothing there,** so it shows the moves and not what they do to latency. The parts were not measured one by one. Each of the seven tests beside the table fails on the old code, or without its part.

**The price.** A loaded ledger keeps a slow leader if every other node leads too, and replaces a frozen member about 170 ms later.

## Before the load comes

At [a later peak](runs/where-the-peaks-time-goes.md) the ledgers were idle for six minutes, while caches warmed. So none was loaded, and they left seven lagging nodes for the others. The load found 20 leaders on 13 machines.
Parting them took 220 s, as each move then copies receipts through a full tunnel. Refusals for commits were 9,000 to 23,000 a second in the first two minutes, and 1,000 to 12,000 later.

We had each of eight or more ledgers keep a leader of its own while it was idle too (95af5339), and **took that back.** An independent test found that a leader which was stopped 80% of the time was then never replaced, if no node led fewer.
At 60 writes a second, their p95 went from 10 ms to between 40 and 75. To apply the rule only while there is no write at all would have helped no real evening. So the way to start with leaders apart is to have spare ledger nodes.

## Two more ways for a stall to move every cache

[02008b54](why-the-peak-failed.md#a-stalled-ledger-emptied-the-caches) keeps a relay if no other is further. But a cache hears the probes of all its shards, so one relay in the fleet that was a tick ahead was enough.
A leader that stalls while it publishes leaves half of them so. And stalls lasted about as long as a cache waits, so some would end just as it decided, with relays going on one by one.
A lead of two closed times now counts for nothing for 3.75 s, nor does one that is first seen in the last quarter of the wait (04f38cd2). Both were found by reading.

## Packets

TCP's own counters, from `ss`, on real processes with 12 ledgers, 4 shards and one overloaded gateway:

| For each packet of | Pure ACKs that go with it |
|---|--:|
| A leader's closed time, from the follower | 0.47 |
| A verdict, from the executor | 0.58 |
| HTTP/2 answers, from the gateway for the requests | 0.59 |
| A store's answers, from the cache | 0.17 |
| A relay's changes, from the cache | 0.17 |

From those we reckon, for 180,000 writes a second, 620 executors and 108 followers:

| Ledgers | Packets a second into a leader's machine | Out of it |
|--:|--:|--:|
| 15 | 24,000 | 16,000 |
| 20 | 19,000 | 14,000 |
| 24 | 17,000 | 13,000 |

The lab's tunnel joins packets that follow each other to one machine. So a leader now writes to a machine's store and relay, or to its executors, one after another (5c55447f). At best that halves what it sends. **It was not measured.**

| Turned down | Why (reasoned) |
|---|---|
| Turning `TCP_QUICKACK` off before each verdict | Linux still acknowledges after 40 ms, and an executor writes to one ledger less often than that. It saves a serving machine about 300 packets of 17,000 |
| Fewer ACKs from followers | Linux acknowledges every second small packet when it is read, whatever the options |
| Closing every third tick | It saves a serving machine 350, and visibility's p99 has no 10 ms to spare |
| Feeding stores less often than relays | A miss asks for its cache's frontier, so it would wait |
| One link from a machine's executors to each leader | It saves that machine about 1,500, and puts every write through the cache server's thread twice |
