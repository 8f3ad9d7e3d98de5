# Asking an operator, where a disk cannot say how old it is

**The problem.** Two losses came from a node deciding alone something that no disk can show.

- [An old last copy](bugs/old-last-copy.md). All three members of a ledger restart, two on empty disks. The third disk may be the latest, or a snapshot.
- [A second founding](bugs/early-snapshot-founds-again.md). etcd and the controllers return to their first minute, and empty storage nodes join. The cluster may be new, or may have had data.

Each had been mended three or four times, by looking for signs: the `ctime` of a file that is never written, segments older than their inodes, a note in the cluster's folder, and a message
from each leader to every controller before each batch's verdicts. Each independent check then found a way to restore files that left no sign, and an image of a file system leaves none at all.
The signs also gave [a false alarm](bugs/sound-disk-taken-for-a-copy.md), and the message took a controller of 1,000 simulated machines from 7,800 packets a second to 13,800.

**The decision.** All those signs are deleted. In both situations the ledger waits, and `hence status` names the command.

## When a ledger waits for `hence ledger recover`

All three members have restarted and answered. "Old" means that a disk's reservation is below one that another disk knows all three to have had.

| Rule | Goes on unaided from | Can lose writes if | |
|---|---|---|---|
| An empty disk counts as absent | Three disks of the members' own | All three are images | Not taken: a power failure in which one disk dies would need an operator, and so would `hence down`, emptying one node, and `hence up` |
| Wait if two disks are empty | Any two disks of their own | Both are images, of any ages | Not taken: it believes the newer of two disks though it has just seen the other one go back |
| **Wait if one is empty, and another is empty or old** | Two disks that agree, or the longest of three | Both are images of the same moment, to within about 0.4 s, or all three are images | Taken (rule 945) |

What is left is that every disk of the ledger goes back together, one of them to nothing. Two such images are bit for bit what a power failure leaves. Stores, the backup and gateways that have run on still refuse them (rule 542).
**One case has become worse.** If the two were copies of files, and not images, their dates used to give them away. They then passed like images, if they were of the same moment and everything else had restarted too.
An independent check by a model showed that as a silent loss: 1 of 21 acknowledged writes was served, though all three controllers' disks were current.

So **controllers now keep each ledger's last saved entry on their own disks** (rule 913). They already follow every ledger, so it costs no message. A ledger whose logs all end before that entry waits, and
`hence ledger recover` lets it go on. That also catches three images, which the table accepts. What is left is that the controllers go back too, or that the copies are from the file's last moments.

The first form failed its own test once, with three copies. We saw two ways for that, did not find out which it was, and closed both. A ledger can propose its next epoch before any pulse has reached it, so controllers
now ignore such a proposal too. And a slow sync of the file held back the next write, so it is no longer synced.
Then `old_copies.rs` failed twice, as `hence down` killed everything within milliseconds of the only write. It now gives the controllers up to a second to catch up. A crash that soon after a write still hides that write from them.

| Also considered | |
|---|---|
| Keep the frontier, and count it in rule 542 | That rule refuses even an operator, so one who meant to go back would have to edit files. A frontier would also stop a ledger that had lost no write, miss a loss within a reservation, and keep an idle disk busy |
| Wait whenever any disk is empty | `hence down`, emptying one node and `hence up` would need an operator |

The price is one command after a restart of all three members with two of their disks harmed. A ledger with a member that kept running never waits for this, so losing any two machines or a zone needs nobody.
With `--recover-after-s`, an empty disk beside an old one still goes on unaided, as an absent one does.

## Who founds the ledgers

The earlier entry had dismissed an operator's word, because "the word is given before storage joins, so it would be in the images". That assumed that the word is stored. `hence found` sends it
to the running ledger processes, after they have joined, and they keep it in memory for five seconds (rule 946). `hence up` and `hence restore` send it themselves.

| Also considered | |
|---|---|
| A flag on `hence join` | It would stay in the unit file, and found the ledgers again after the restore |
| `hence init` leaves a process behind that founds the ledgers once | Existing scripts would go on working. But `init` may run on a machine that never reaches the cluster, and a hidden process is a poor way to ask for consent |
| `hence up` founds only in a folder that it has just made | An interrupted first `up` could never be finished. It reads the maps of all the folder's nodes first, so it lacks ledgers only if every disk does |

A cold start still waits if a controller has lost its disk before the founding (rule 513). That rests on no guess, and it lets the earlier storage nodes bring the map back with no further step.

A try by hand found that the earlier storage nodes, on joining an unfounded map, drew the usual advice for a fork: move away the nodes that know more. Those were the only ones with data. An unfounded map now gets its own advice.
The test of that advice then hung. Those nodes had taken later tenures from the unfounded map, and a node recorded its tenure before it would put its map back in an empty registry, which needed a map. It now puts the map back first.

## Tests

`--focus lost-ledgers` begins with both situations, under load, and demands that no epoch begins and that nothing is lost once the true disks return (`simulation/unsure_ledgers.rs`).
Without rule 945, 10 seeds of 10 fail, and so they do without rule 946. The first form of the trial started only the ledger's members, and passed all 10 without rule 945: it tested nothing until the other storage nodes were started too.
With both rules, 20 seeds pass. So did 100 each of `all`, `images`, `growth`, `restores` and `ledger-reads`.

At 1,000 simulated machines the busiest controller has 7,790 packets a second, where it had 13,800. Its budget is 8,000. At 1,300 it has 10,032, where it had 17,800.

On real processes, `hence-check` passed once through 11 faults that lose disks, machines, a zone or all power, with 11,693 acknowledged writes.

These tests expected the earlier behaviour, and were replaced:

| Tests | Change |
|---|---|
| The two expected failures | Now `rule_945_…` and `rule_946_…`, which pass |
| Seven scripted tests of the ledger that went on from a last disk | They assert the wait and its message, give the order, and then check what they did before |
| `the_last_copy_never_passes…`, `the_last_copy_does_not_pass…` | A wait would have satisfied them, so they give the order too |
| The ledger's seeded tests, and the simulation | An operator recovers a ledger that asks, but only if two disks were really harmed. The seeds and faults are the same |
| `old_copies.rs` | Its copies of two folders were for a while made a second apart, which hid the loss above. They are of one moment again. Three tests of the deleted signs of a founding became one |
| `two_disks_are_lost_and_the_third_has_a_bad_bit…`, `emptied_machines_with_every_role…`, `a_write_whose_sync_failed…`, and the outside cases `blank_etcd_members_vote` and `more_faults` | They run the command when the ledger asks for it |
| Every harness and outside case that sets up many machines | One more line, which runs `hence found` |
