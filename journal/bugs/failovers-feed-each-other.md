# Failovers feed each other

**How it showed.** Once, at 6c0843e, in `hence-check run --rooms 2 --seed 761830 --share 1/5`, with the whole cluster on two cores of a busy machine and its disks in memory.
After "add and drain storage" and then "wipe two disks", each of four ledgers failed over about ten times. Writes waited 38 s, `hence verify` passed after 40 s against
a limit of 30, and `hence status` called one node's ledger stuck. Nothing was lost, and no answer was wrong. b050f8b once failed over for 10 s in a similar way.

**What that run shows.** Ledgers' threads took turns of 0.5 to 15 s, while the median read took 3 ms. "Stuck" means only that the controllers missed that thread's heartbeats.
**What the threads were doing has not been found.** The same share did not fail again, nor did 30 wipes on two cores, with each kind of message timed: a newcomer's whole copy
cost its source 0.2 s of CPU. With every sync slowed to 0.4 s or so, the logs look the same, and so does `hence status`. So the search was for whatever makes one long turn cause more.

**Four causes were found,** each with a test that fails without its fix.

| Cause | Fix | Test |
|---|---|---|
| The timeout allowed for two syncs, but a node syncs for all its ledgers on one thread. Four ledgers on three nodes, with steady syncs of 300 ms, failed over 20 times a minute for ever. Failovers crowd ledgers onto the nodes that still answer. | It allows for every sync that can be ahead of a batch (rule 173). | `ledgers_that_share_their_nodes_do_not_fail_over_because_all_syncs_are_slow` |
| Executors take detours when commits are slow, and a backup took a slow verdict for none. That was new since b050f8b. | It also waits for five batches (rule 174). | `a_leader_whose_commits_are_slow_is_not_taken_for_deaf` |
| An executor dropped fetched records, and its searches for them, once they were 200 ms below its frontier. A call from further behind then asked one backup for each 200 times a second, and never had two at once. | They stay while a waiting call needs them (rule 171). | `references.rs` in the executor's tests |
| A fetch of a record that had left memory decoded its whole extent. On a newcomer that is a megabyte, or 4 ms. | Such fetches wait, and a turn reads one extent for all of them (rule 172). | `a_flood_of_fetches_costs_a_newcomer_only_a_few_reads` |

The last two cannot be the whole of that run, as its tokens had few references after the first six seconds.

After the fixes that share passed on two cores. `scenario failover --rounds 5`, on two cores with disks in memory, had a median of 160 ms and a worst of 240 ms over 40 faults.

**Cost.** Where a node is in k ledgers, a failure is noticed later by 2k − 3 usual syncs. No message or format changed.

**What is left.** Syncs that jumped to seconds still caused failovers until the estimates caught up, as a member that had not yet met the stall could not tell it from one failed disk.
It now times a sync of its own first (`ledgers_do_not_fail_over_when_all_syncs_jump_to_seconds`). Turns that jump to seconds for another reason are [below](#when-every-thread-stalls).
With a whole cluster on one core, `hence-check` also failed `progress`, as a guarded write waited 16 s. The likely cause, that [a slow guarded call could lose every race](slow-guarded-call-starves.md), has since been fixed. Two more runs on one core were cut short before their verdicts.

## When every thread stalls

Two rules were added, both in `canvass.rs`. A member seals for silence only once two other nodes have answered a probe. And a node that keeps stalling allows others twice as long as its own stalls.

These are new epochs, moves included, of four ledgers on six simulated nodes in a minute. In the first column one node runs at a time, for 300 ms. In the others each runs for 100 to 500 ms, and then stalls for a random time (`epochs_under_random_stalls`, three seeds).

| | In turns | Stalls of 0.1 to 0.5 s | 0.5 to 2.5 s | 2 to 8 s |
|---|--:|--:|--:|--:|
| Before | 43 | 73 to 77 | 46 to 58 | 17 to 19 |
| The probe alone | 0 | 76 to 84 | 34 to 45 | 4 to 7 |
| Allowing for one stall of its own, alone | 5 | 50 to 66 | 6 to 12 | 3 to 4 |
| Both | 0 | 52 to 54 | 5 to 12 | 0 to 5 |
| **Both, and only after two stalls** | 0 | 0 to 21 | 8 to 11 | 0 to 5 |

**The wrong guess** was that the probe would do. With random stalls, two other nodes are soon awake. But nothing else helps the first node to wake, which has no stall of its own to go by.
Allowing for a single stall failed `backups_that_were_frozen_with_their_leader…`, and rightly: one pause says nothing of the next. The last row also remembers stalls for longer.

**The cost.** A failover for silence takes one more round trip. With only three ledger nodes the seal comes 1.2 s later, but no failover could be made there anyway. Stalls under 100 ms do not count, and a process that has exited is replaced as before.
