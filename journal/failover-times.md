# Where a failover's time went

**Problem.** Writes are to resume within 1 s at the median and 1.5 s at p99. One node's failure met that, but a frozen zone had
stalled them for 2.4 s and a muted machine for 2.9 s. All figures here are from five cores of a machine that was busy with other
work (load average 39 to 83 on 32 cores), on the `quick` profile.

## It was etcd

In `hence-check run --seed 1 --rooms 2 --rounds 8 --only 'kill a zone,freeze a zone,mute a,cut off a storage,deafen' -- --ledgers 2`,
members sealed 1.0 to 1.6 s after the fault in 8 of the 48 faults, and were leading again within 70 ms of that. They seal once the
registry has answered, and two things delayed it. We changed both at once, so we cannot say how much each gave.

- etcd waits 1 to 2 s before an election. `hence etcd` now sets 300 ms. No request waits for etcd, so an election too many is cheap.
- A controller gave a frozen member 700 ms before it tried the next, and a zone has two. It now asks the next after a fifth of that, and takes the first answer.

The longest wait of a write that is no barrier, in ms: the median of eight faults, and the worst.

| Fault | Before (`a38edcb`) | After (`72485a6`) |
|---|--:|--:|
| Freeze a zone | 547 / 1,332 | 497 / 624 |
| Freeze a zone for long | 508 / 1,639 | 497 / 798 |
| Kill a zone | 236 / 380 | 291 / 476 |
| Cut off a storage machine | 485 / 1,329 | 338 / 632 |
| Mute a storage machine | 388 / 1,726 | 394 / 571 |
| Deafen a storage machine | 390 / 1,897 | 563 / 1,811 |

Two waits are not explained by this. The 1,726 ms began after the ledger had a new epoch, and did not recur. The 1,811 ms came with no
seal at all, and reads waited 1,520 ms too; we suspect a deaf relay, which goes on talking, but did not trace it. Barriers still wait
up to 1.3 s when a zone takes a gateway with it, for its lease to run out.

`scripts/scenario failover` times single members' faults; the figures are in [outages by fault](runs/outages-by-fault.md#a-ledgers-member-fails).

## Patience, twice

The scenario spaces its faults out. The outside check does not: `--seed 2 --rooms 2 --rounds 7 --only "a ledger's,wake" -- --ledgers 2` mixes 42 faults
of single members with 21 false suspicions, so everyone has grown patient. It missed the limit twice. The longest write in each of the 42, in ms:

| Build | Median | Worst | Why |
|---|--:|--:|---|
| `bf9274e` | 431 | **2,464** | The ledger had a new epoch in 0.5 s. But an executor that had left two relays in 30 s bore with a frozen one for 16 × 150 ms, which is when the waits ended |
| `2f40a87`: at most 4 × 150 ms of total silence | 446 | **2,437** | A leader whose syncs took 600 ms was not suspected, we think as its backups had grown to wait up to 1 s. It began to move only after 3.7 s, as it took five slow syncs |
| `3e54ca4`: two syncs over 150 ms are enough | 427 | 784 | |

The runs used those changes on slightly older commits. The second case came once in seven such faults, so one clean run does not show that it is cured: a
move still takes several of the slow leader's turns. A false suspicion together with a second fault, as in "wake a deposed leader", still costs 1.3 to 1.9 s
at the median and 3.9 s at worst. We did not trace those. In the last run, leaders pleaded for a [reprieve](taking-a-seal-back.md) 20 times.

## A leader that executors cannot reach

Its backups hear it, so it stayed leader, and those executors' writes failed for as long as the cut lasted.

| Option | Verdict |
|---|---|
| Executors complain, and enough complaints move the leader | Reasoned. Under overload all of them complain of every leader |
| **An attempt with no answer goes by way of a backup** | Built. It replaces the resend after 1 s that there was, and suspects nobody |

A simulator trial cuts all executors from one leader. Without the detour 10 of the first 388 seeds failed; with it, none of 1,000. Each such
write is a second late, since an executor remembers nothing of the cut. Followers have no detour (reasoned: other stores and relays serve).

## A disk that is a little slow

[Three of three](three-of-three.md) left a disk in place that is under 15 ms, or slow only now and then. But virtual machines stall
for 40 to 100 ms all the time, so no fixed limit will do. A member is now left, by a planned move, if in each of three windows of 1,000 syncs
its 15th slowest is over 5 ms and over twice what both others' 5th slowest was in their best window. In a model of three equal disks that stall
in one sync out of 20 to 1,000, none was picked in 7,700 windows.

`cargo bench -p hence-ledger --bench commits -- --seconds 90`, one run each, all six at once on the same disk:

| A backup's syncs | Never left: p50, p99 in ms | Now: p50, p99 | Moves |
|---|--:|--:|--:|
| As they are | 3.6, 33.4 | 3.6, 32.8 | 0 |
| Take 8 ms more | 14.0, 48.8 | 4.5, 46.3 | 1 |
| One in 50 takes 50 ms more | 4.2, 55.8 | 3.8, 53.0 | 1 |

The p99s show little, as they include the time before the move, which is at least 15 s at this rate, and the machine's own noise.

## Two stalls that the long simulation found later

One seed in 200,000 each.

- We had thought that a detour need remember nothing, as it only makes a write a second late. But a guarded mutation that is
  a second late is behind again each time, and in seed 1148543 one never got through. A detour that has worked now stands for 2 s (`62da729`).
- `hence ledger recover` goes on from the longest log that is left, and we had assumed that this would be a member's. In seed 1001934 it was on a
  newcomer, and nobody went on. Ignoring the newcomer could have lost saved writes, and letting it recover too would have added proposers
  (both reasoned). So the member fetches its tail (`493e477`).
