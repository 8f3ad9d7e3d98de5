# A member that is late

**Problem.** Writes waited up to 611 ms for a frozen member, and the goal is 250. But a node may also lose its core for 50 to 500 ms, again and again,
and that must not get worse. And one write had once waited 2,741 ms on a slow disk, for no reason that we had found.

Every figure here is from `scripts/scenario failover` on the `quick` profile, on four cores of a machine with a load average of 40 to 200, mostly with two
clusters side by side. **None was repeated on a quiet machine.** Each is the longest that any write waited in one fault, in ms.

## The write that waited 2,741 ms

That history was not kept, so we looked for a mechanism. Each false suspicion made a node wait 150 ms longer, up to 900. A disk whose syncs took a little less
than the wait was then never suspected, and was left only by a planned move. A write waits for the sync under way, for its own, and for the one in which the old
leader enters the next epoch. `--stalls` pauses members and then slows a disk, and showed just that: 750 ms with syncs of 250, and 1.3 s with syncs of 600.
Three syncs of 900 ms would be 2.7 s. That fits, but we cannot prove that it was the cause.

The fault was that the detector learned from the very member that it was judging.

## Options

| Option | Verdict |
|---|---|
| Sync on another thread, so that a leader can notice its own disk | Reasoned. It adds two wake-ups to every commit, and every answer that says "synced" would have to wait for it. A frozen leader must be noticed from outside anyway. Nor would it help the node's other ledgers, which need the same disk |
| RFC 6298 on each member's own rounds | Reasoned. It would come to accept a failing disk within a few rounds: the old fault again |
| A short timeout that doubles whenever two failovers come within 2 s | Built, and not kept or committed. Repeated pauses raised it, and it sheltered a slow disk as before |
| **A short timeout that doubles only when a failover did not help** | Kept. See `detector.rs` |

| With `--stalls`: median / worst | Before (`732b778`) | Doubling within 2 s | Kept (`89f5c1c`) |
|---|--:|--:|--:|
| *Rounds* | *3* | *3* | *6* |
| Pauses of a backup | 482 / 520 | 506 / 536 | 169 / 188 |
| Pauses of the leader | 466 / 688 | 463 / 510 | 458 / 522, and see below |
| Then the leader's syncs take 100 ms | 231 / 324 | 218 / 227 | 216 / 318 |
| ... 250 ms | 732 / 750 | 776 / 782 | 173 / 203 |
| ... 600 ms | 583 / 589 | 571 / 583 | 172 / 197 |
| A backup's take 600 ms | 514 / 1,300 | 532 / 551 | 161 / 163 |
| Writes over 50 ms | 5.8% | 5.2% | 4.5% |
| Epochs a round | 17 | 18 | 42 |

**Wrong guess.** We had thought of a false suspicion as a harm to back off from. But a failover takes 10 to 20 ms, so replacing a paused member is quicker than
waiting for it. What it costs is a copy, and so the detector is cautious exactly while a copy is under way. The price is more epochs on a host that stalls.
A commit's CPU did not change: 46 to 57 µs a write before and 48 to 51 after, at 2,000 writes/s.

## What the existing tests caught

- A leader whose turns take 60 to 100 ms was deposed, though it was only busy. It now speaks at the start of a turn, and does not count against its backups
  the time for which it was not listening. That also makes a stall of the whole machine count against nobody.
- A move whose proposal was out was given up too soon. A move now counts as a copy does.
- A zone that was lost just after founding looked like a futile failover, and that kept the ledger from moving back. Back-off no longer holds up moves.

## The last 600 ms were the relay's

With every member replaced within 195 ms, a few frozen leaders still cost 604, and the p99 of 128 faults was 603. Executors hear of the next leader through
their machine's relay, which shares a node with it. A cache that had left a relay in the last 30 s waited four times as long for the next. With that wait fixed at
150 ms, pauses of the leader cost 180 to 198 ms in place of 458. We did not measure what it costs on an overloaded cluster, where relays may now be changed more often.

## All 128 faults

| Build, and how it ran | Median | Worst | Frozen leader: median / worst |
|---|--:|--:|--:|
| Before, at `34761e3` | 255 | 517 | 426 / 517 |
| The new detector | 155 | 604 | 173 / 604 |
| With the relay's wait fixed; four clusters at once, beside the simulator | 174 to 186 | 469 | 172 to 188 / 221 |
| The same; two clusters at once | 158 | 729 | 166 to 172 / 186 |

**The goal of 250 ms at p99 is missed**, in these conditions at least. In the last run a backup with a very slow disk was twice replaced only after 560 and 700 ms. We did
not trace that. The shared disk stalled at times, which raises the median member's estimate, and there were four failovers that no fault had caused, after which the detector is cautious.
Kills also took longer than before (medians of 72 to 111 against 63), though members were replaced as quickly, so that time goes elsewhere.

## What is left

- A disk whose syncs take 85 to 140 ms is under the timeout, and costs up to three syncs until the planned move.
- A second fault during a copy costs up to 600 ms, and one more timeout if it is a slow disk.
- After three futile failovers in a row the timeout is about 1 s, and a slower disk is put up with for up to 15 s.
- An idle ledger's leader speaks less often, so the first write after it freezes may wait 80 ms longer.
