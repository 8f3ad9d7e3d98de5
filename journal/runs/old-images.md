# Machines from old images: an independent check

It covers etcd's gate, the admission of controllers, votes on the map, and tokens of a lost history. All runs are of unoptimized builds, on three to five cores of a crowded host.

## Do the new faults find a fork?

| Run | Result |
|---|---|
| `hence-check run --rooms 2 --only "across a cut"`, on 282b1eab | **Fails**, as it should: two ledgers fork, 33 reads miss a barrier, 148 checks of causality fail, and the cluster never recovers |
| The same, once controllers are admitted | Passes |
| `hence-sim --focus images` without rule 510 | Seed 1 forks a ledger, and seed 10 undoes the addition of a key |
| Without rule 511 | Seed 10 forks a ledger |

Those seeds are of 6d2dd4e2. On 4baef95a with the aimed fault, the first to fail without rules 510, 511 and 515 were 3, 157 and 5. Rules 512 to 514 were not tried.

## What it found

| | What happened | Cause | Outcome |
|---|---|---|---|
| 1 | Two machines of five restarted, `hence verify` passed, and the next machine was stopped. Nothing was served | Verify took one look at etcd, just as a gate moved its leadership. With three members silent it waited for none | Fixed in 4baef95a; the same steps then pass |
| 2 | After an upgrade from 282b1eab nothing was served, because of one long-dead storage node with no data | No controller had a copy of the map yet, so all storage was awaited | Fixed in 3ddf94b5 |
| 3 | Two of three controllers were replaced with `--take-over` at new addresses, and waited for ever. 282b1eab serves in 1.4 s | They asked for copies only in answer to heartbeats, which went to the old addresses | Fixed in 21672144; it then serves in 1.5 s |
| 4 | Power failed everywhere during a failover, and the registry was restored. In 4 of about 1,850 seeds a ledger needed an operator. With a fault aimed there and an operator who did as advised, 2 of 1,600 ended with a ledger called lost, though its log was whole | An epoch was sent out before any controller had synced it. `hence ledger recover` then saves an epoch with no members on every disk, so that none counts as a member's | Fixed in 9af88d77. The simulation's operator does not help, and it checks that no epoch is ever lost |
| 5 | A controller that had joined a restored registry stopped, and nothing was served | Not traced on that build, in which such a controller had to be started again by hand | Passes on e0c03046, where it starts again by itself |
| 6 | **A revoked key got 200**, 261 times in 15 s. One machine returned from an image of when its controller was the only one. It was cut off with a gateway, and then came to reach storage, but not etcd or the other controllers | It had heard all the controllers that it knew of, gave up on the silent storage nodes, and never asked them again | Fixed in 48efefeb; the same steps then pass, also with three storage nodes |
| 7 | **A revoked key worked again, for good.** One machine had the only etcd, the only controller and one of three storage nodes. It returned from an image, and was cut off for 6 s | That fix took a registry that agreed with the controller for a witness, and here both had gone back together | With fewer than three controllers, three storage nodes must answer. The same steps then pass. This check made that fix itself |

## The simulation, `--focus images`

| Build | Seeds | Failed |
|---|---|---|
| The first with admission | 150 | None |
| 4dbbde26 | About 1,850 | 884, 1122, 1255 and 1836: finding 4 |
| e0c03046, with the aimed fault | About 2,200 | 497 and 554: finding 4. 193: the simulation's own fault, as it never started a joining controller whose entry was saved but not yet sent out. 2199 has the symptoms of 193, and a join too, but was not traced |
| b207b11f, with epochs synced | 1,746 | None |
| With tokens that name a start | 514 | None |
| 8f4bd645 | 300 | None |

## `hence-check run --rooms 2`

| Build | Faults | Operations | Result |
|---|---|---|---|
| The first with admission | The nine new ones | 19,212 | **Failed** on progress: one guarded call of ten functions was answered 15.3 s after a healing, and the limit is 15. Simulations were running on the same three cores, and other such calls took 4 to 12 s |
| 4dbbde26 | The same seed, with no simulation beside it | 24,197 | Passed. That fault's longest wait was 11 s, where it had been 45 |
| e0c03046 | The 25 that touch etcd or controllers, or restart everything | 114,749 | Passed |
| e0c03046 | Ten rounds of images under shifting partitions | 45,211 | Passed |
| With tokens that name a start | The nine | 24,339 | Passed |

## Operations on real processes

Each ran once, on machines in network namespaces with `hence etcd`. One client made barriers, two read through different gateways, and a revoked key was tried throughout.
Apart from the findings above, no read missed a barrier, none was applied twice, and the key stayed revoked.

- A slow founding with restarts. One controller grown to five, and some removed. All replaced, and all moved to other ports.
- An upgrade from 282b1eab, then a restart of its etcd a zone at a time.
- Two machines down, one back empty, restarts with a third down, and a release without two.
- etcd emptied, alone and with all controllers. `etcdctl`'s snapshot restored with a machine away: a named import was not done again.
- Images of etcd's members from before they were replaced, with three members and with five.
- Tokens, with one client: 92 outlived restarts of everything, of the controllers and of storage. After every disk went back, the 76 from the lost history got `lost_history`, and the 16 older ones worked. So it went with tokens of 282b1eab.

Of 58 earlier reproductions of bugs, on 4dbbde26, 55 passed and one was finding 5. Two could not set their situation up, nor can they on 282b1eab.
A second run, on 4baef95a, was stopped for lack of cores after 37. Of those 33 passed, and one could not be set up, as before. Three expect a ledger with holes to go on, which is now refused.

## Left as it is

- A restart of everything takes 5 to 6 s to serve, where 282b1eab took 1.8 s (one run). Controllers do not start until the gated etcd has.
- Once, of two tries, every disk went back under gateways that ran on, and calls timed out for about 36 s while `hence status` said that it served.
- A member of etcd that was away while the others were restored from a snapshot stays out when it returns, and `hence verify` warns of it. Its folder has to be moved away too.
- Finding 4 remains where most controllers' disks are lost with the registry, as storage nodes save an epoch up to a second late. The end-to-end test
  `empty_nodes_do_not_found_the_ledgers_again_though_the_controllers_disks_are_empty_too` failed once, among 44 on three cores. Going by its logs, a ledger had moved just as the test stopped everything.
  Storage nodes have since been made to save a new epoch at once. That leaves the length of one sync. What the sync costs a failover was not measured.
