# Journal

One file for each decision: the problem, the options, what was measured, and what we got wrong. Entries
are true of the commits that they name; [ARCHITECTURE.md](../ARCHITECTURE.md) is true of the code now.
Begin with the first two.

| The design | |
|---|---|
| [main-job](main-job.md) | What Hence is measured on, and what we expected it to cost |
| [named-sends](named-sends.md) | Why the app gives each request its idempotency key |
| [one-number-snapshots](one-number-snapshots.md) | Why there are no vector clocks |
| [leases-without-a-disk](leases-without-a-disk.md) | Barriers, from controllers that remember nothing |
| [wanted-machines](wanted-machines.md) | How many machines the load wants, and who starts them |
| [guests](guests.md) | Taking serving machines out of the map, and giving a lease back |
| [moves-by-tags](moves-by-tags.md) | Why slow relays made a fleet collapse, and how caches now move, wait and take turns |
| [a-fleet-short-of-cpu](a-fleet-short-of-cpu.md) | Four loops that kept a fleet overloaded, and what the loss of a zone's relays costs |
| [what-a-cache-is-sent](what-a-cache-is-sent.md) | Pushing, dropping or routing round the counters that every cache holds |
| [brokered-leases](brokered-leases.md) | Barriers by rounds, by age, or by floors that relays gather |
| [a-control-plane-for-a-fleet](a-control-plane-for-a-fleet.md) | Barriers through groups of gateways, patches of the map, and carried heartbeats |
| [admitting-members-of-etcd](admitting-members-of-etcd.md) | When a member of etcd that has restarted may vote |
| [lost-histories](lost-histories.md) | How tokens and nodes show that every disk has gone back |
| [erasing-and-sending](erasing-and-sending.md) | Clears, expiry, requests to the outside and migrations |
| [expiry-in-values](expiry-in-values.md) | Dates as a part of values, judged at the request's time |
| [checks-of-dates-and-deploys](checks-of-dates-and-deploys.md) | Standing checks of expiry, ordered feeds, gained guards and retired keys, and what each caught |
| [writes-that-race-an-end](writes-that-race-an-end.md) | Why a write that races a clear may carry old data on |
| [late-dates](late-dates.md) | What becomes of a request that crosses a key's date, so that expired data never comes back |
| [fences-and-old-expiries](fences-and-old-expiries.md) | How late a run may be saved, and how earlier releases' expiries are converted |
| [unseen-pauses](unseen-pauses.md) | Confirming a lease by other machines' clocks |
| [what-disks-and-clocks-cannot-show](what-disks-and-clocks-cannot-show.md) | Telling old storage by closed times, and the limits that have no fix |
| [narrowed-promises](narrowed-promises.md) | Which of the promises that 424dc34a narrowed are restored, which pay for a fix, and which stand for an open bug |
| [jobs](jobs.md) | Jobs that count once by receipts alone, and who starts them |
| [http-routes](http-routes.md) | Routes as ordinary functions, and an origin for each app |
| [naming-a-routes-receipt](naming-a-routes-receipt.md) | A first move that no deploy can hide, and keys that strangers can guess |
| [what-a-key-cannot-promise](what-a-key-cannot-promise.md) | Keys with no date, copied calls, and strangers who share a user's address |
| [indexes](indexes.md) | Entries that are a superset, pages that are exact, and knowing when an index is whole |
| [react-hooks](react-hooks.md) | Knowing which results hold an optimistic write, and paging with no gaps |
| [checking-four-features](checking-four-features.md) | How `hence-check` judges retired keys, ordered ids, gained guards and streams, and that it notices when each is broken |
| [what-an-index-can-read](what-an-index-can-read.md) | How a deploy tells that an index has changed, wherever its constants lie |
| [index-upkeep](index-upkeep.md) | Sweeps that are shared and divide themselves, and calls that wait for a build |
| [stream-of-changes](stream-of-changes.md) | A stream as an index that its reader empties, and why items need versions |
| [retired-keys](retired-keys.md) | A delete that no write undoes, as a life that never begins again |
| [gaining-a-guard](gaining-a-guard.md) | Adding a guard to a mutation that clients already call |
| [live-queries](live-queries.md) | Calls that wait for a change, and who wakes them |
| [what-live-queries-may-take](what-live-queries-may-take.md) | Pacing reruns by the gateway's own work, and letting new watches in a few at a time |

| Storage | |
|---|---|
| [ledger-recovery](ledger-recovery.md) | How a ledger changes its members |
| [finding-a-receipt](finding-a-receipt.md) | One index over an hour's receipts, and copying them to a newcomer |
| [moves-without-a-seal](moves-without-a-seal.md) | Moving a ledger while the registry is down |
| [taking-a-seal-back](taking-a-seal-back.md) | Going on after a false suspicion, without the registry |
| [restarting-without-an-operator](restarting-without-an-operator.md) | Going on from two members, and the stalls that a helpful operator hid |
| [one-clock](one-clock.md) | `ctx.now()` as cluster time, and what may move it |
| [wrong-clocks](wrong-clocks.md) | Three kinds of time, and knowing an old key when the date cannot be trusted |
| [failover-times](failover-times.md) | etcd's elections, cut-off leaders and disks that lag |
| [a-late-member](a-late-member.md) | One timeout for frozen members and slow disks, and the write that waited 2.7 s |
| [leaving-slow-machines](leaving-slow-machines.md) | One measure for slow links, disks and cores, and how load passed for slowness |
| [a-busy-guard](a-busy-guard.md) | Running calls on each other's unsaved writes |
| [a-quicker-verify](a-quicker-verify.md) | Ending a try that must fail, and what a restart really waited for |
| [rot](rot.md) | What damage can and cannot bring back, and scrubbing |
| [unreadable-files](unreadable-files.md) | Telling a torn write from damage, and marking formats |
| [reading-a-ledger-again](reading-a-ledger-again.md) | Making a ledger's read errors reversible |
| [no-holes-in-stores](no-holes-in-stores.md) | Why settlements, discards, salvages and loans gave way to repair and deletion |
| [ledgers-without-holes](ledgers-without-holes.md) | Why a ledger that has lost history is refused, and how an old disk is told |
| [disks-without-guessing](disks-without-guessing.md) | Why a last disk and a founding wait for an operator |
| [unreadable-is-not-absent](unreadable-is-not-absent.md) | A search for stored things that passed for absent when they failed to read or decode |
| [damage-and-lost-keys](damage-and-lost-keys.md) | Read errors that pass, bad sectors, and giving up what has no good copy |
| [other-builds](other-builds.md) | A fingerprint of the messages, which nobody has to remember |
| [asserting-the-rules](asserting-the-rules.md) | What the ledger asserts, and what it must not |
| [the-shape-of-a-write](the-shape-of-a-write.md) | The executor's state below its parts, and a file for each step of a commit |
| [writes-on-a-fleet](writes-on-a-fleet.md) | Why writes were refused while no thread was full |
| [adding-ledgers](adding-ledgers.md) | Moving keys to new ledgers without copying or stopping |
| [ledger-commits](ledger-commits.md) | What a commit costs, and how seldom to make one |
| [publishing-in-passes](publishing-in-passes.md) | Floors that outran the stores, and what a follower costs |
| [publishing-on-a-sender-thread](publishing-on-a-sender-thread.md) | Making a commit cost the same with 66 storage machines as with 3 |
| [three-of-three](three-of-three.md) | Why not three of four |
| [voting-on-the-map](voting-on-the-map.md) | Controllers that do not trust the registry, so that restoring it undoes nothing |
| [a-restored-map](a-restored-map.md) | Finding every range again after etcd goes back to a snapshot |
| [switches-without-a-figure](switches-without-a-figure.md) | Why four switches that gain no speed are off by default |
| [watching-with-libraries](watching-with-libraries.md) | The operators' port, metrics by function, and traces |
| [moves-wait-out-noise](moves-wait-out-noise.md) | A move for load waits five minutes |
| [placing-ranges](placing-ranges.md) | One measure for disks, load and spares; copysets against scatter |
| [full-disks](full-disks.md) | Why losing one store filled the rest, and what a cluster does with no room |
| [store-engine](store-engine.md) | Choosing the first engine |
| [garbage](garbage.md) | How a store finds dead bytes, purges deleted data, and keeps its files few |
| [cheaper-stores](cheaper-stores.md) | Merging ordered feeds by copying, and filters of keys |
| [folding-by-piles](folding-by-piles.md) | A third off folding a fan-out, locators that did not pay, and what a read waits for |
| [restores-and-exports-at-size](restores-and-exports-at-size.md) | Erasing dead values in place, and exports that have parts and outlast a restart |
| [sorted-runs](sorted-runs.md) | Why the store has an engine of its own, and what that gained and cost |
| [one-background-budget](one-background-budget.md) | Folds, merges, copies and scrubs that give way, and the huge pages that stopped reads |
| [a-cold-key](a-cold-key.md) | Searching all runs at once, and not asking the kernel twice |
| [bulk-import](bulk-import.md) | Going round the ledgers, and keeping what they are for |
| [writing-a-backup](writing-a-backup.md) | A catalog of commits, a writer with no state, and what it costs |
| [backups-in-buckets](backups-in-buckets.md) | S3 behind a blocking writer, and a retried put that looks like a lost race |
| [sharing-a-backup](sharing-a-backup.md) | Each storage node writes its own part, and what that costs |
| [exporting-and-deleting](exporting-and-deleting.md) | One snapshot from many stores, and a successor that no old request can reach |
| [restoring-a-backup](restoring-a-backup.md) | A restore is a founding and a repair, through ordinary copies |
| [offline-export](offline-export.md) | A way on after a lost ledger, with no backup |
| [quicker-loading](quicker-loading.md) | Sorting on all cores, and even ranges before the data comes |
| [copying-and-verifying](copying-and-verifying.md) | Why no files move, copies in installments, and one snapshot at any size |
| [records-during-a-copy](records-during-a-copy.md) | A drain that stopped reads, and spilling to disk |
| [store-history-and-layout](store-history-and-layout.md) | Old snapshots, and how keys lie in rows |

| Functions | |
|---|---|
| [values-in-javascript](values-in-javascript.md) | How values go in and results come out |
| [memos](memos.md) | Not running the function: results that are checked, and never parsed |
| [memos-on-a-fleet](memos-on-a-fleet.md) | Counts written into kept results, one table a machine, and queues with a long past |
| [isolating-calls](isolating-calls.md) | A copy-on-write top level for each call |
| [fixed-top-level](fixed-top-level.md) | Refusing a change to the top level, and which packages may make one |
| [outages-that-stay](outages-that-stay.md) | Six outages that take several faults, and why no fix for them is safe or small |
| [judging-the-top-level](judging-the-top-level.md) | Judging a call by what it changes, and each thing by who made it |
| [reading-dates-as-node-does](reading-dates-as-node-does.md) | A parser of dates that agreed with Node, and why it was undone |
| [ids-that-hence-cannot-judge](ids-that-hence-cannot-judge.md) | Why named packages, constants of the top level and the keys of sends are left to the app |
| [the-webs-globals](the-webs-globals.md) | `crypto`, `URL` and the rest, at no cost to other apps, and how they compare with Node's |
| [limits-on-functions](limits-on-functions.md) | CPU and memory limits in a shared engine |
| [bundler](bundler.md) | TypeScript and npm imports from one binary |
| [what-a-function-is-promised](what-a-function-is-promised.md) | Un-awaited work, ids, late removes, and reads that can never succeed |
| [room-in-the-registry](room-in-the-registry.md) | Deleting old code and old maps, so that a failover always has room |
| [what-a-deploy-may-change](what-a-deploy-may-change.md) | Guards, kinds and `keep`, across any number of deploys |
| [fan-out](fan-out.md) | Murmurline: on write, on read, or mixed |

| Requests and executors | |
|---|---|
| [splitting-the-executor-and-the-engine](splitting-the-executor-and-the-engine.md) | Two large types made into parts, and replayed seeds as the proof that nothing changed |
| [end-users](end-users.md) | JWTs and what they cost, computed guards that keep retries exact, and turns between users |
| [network-driver](network-driver.md) | One thread on epoll, and connections that give up |
| [links-and-wake-ups](links-and-wake-ups.md) | Rings in shared memory (since removed), one window in place of naps, and gateway and executor together or apart |
| [what-each-mechanism-earns](what-each-mechanism-earns.md) | Rings, packing, huge pages and memos switched off in turn, and the two that went |
| [gateway-cpu](gateway-cpu.md) | A target that was missed |
| [http-2](http-2.md) | It costs more CPU, not less; why HTTP/1.1 is our own, and HTTP/2 is not |
| [no-probes-on-one-machine](no-probes-on-one-machine.md) | The probes that a local cluster did not need, and what else a gateway's time goes to |
| [a-lean-gateway](a-lean-gateway.md) | What is left to gain between a client and its executor |
| [waiting-for-memory-in-the-gateway](waiting-for-memory-in-the-gateway.md) | Fetching a batch together, an allocator that took too much, and why a third could not be saved |
| [a-busy-memo](a-busy-memo.md) | Queries that share one slow run of a memo |
| [tuning](tuning.md) | The whole cluster's CPU on one machine, step by step |
| [short-cuts-in-quickjs](short-cuts-in-quickjs.md) | Replacing some of the engine's functions when it is built |
| [one-walk-for-json](one-walk-for-json.md) | An encoder with no slow way, and why executors get dearer |
| [what-is-left-in-an-executor](what-is-left-in-an-executor.md) | Cheaper merges and recalls, and why a lean path for queries has little to win |
| [what-limits-the-rate](what-limits-the-rate.md) | Folds, and not kills; and longer naps |
| [purging-off-the-serving-threads](purging-off-the-serving-threads.md) | The pauses that broke windows near the top rate |
| [routing-and-overload](routing-and-overload.md) | What load means, and when to refuse |
| [retry-storm](retry-storm.md) | Retries that multiplied with depth |
| [rolling-upgrades](rolling-upgrades.md) | Levels, so that two releases run in one cluster |
| [reboots-and-background-work](reboots-and-background-work.md) | When to copy an absent store, and three chores that did too much |
| [renewing-certificates](renewing-certificates.md) | Following a file, and what replacing the authority still needs |
| [tls-handshakes](tls-handshakes.md) | A storm that never ended, and two defaults |
| [overload-on-a-fleet](overload-on-a-fleet.md) | Timeouts that fed an overload on 200 machines |
| [hubs](hubs.md) | Making a machine, not a process, the unit that the network sees |
| [one-cache-a-machine](one-cache-a-machine.md) | Packed rows in shared memory, readers that hold nobody up, and S3-FIFO |
| [threads-or-processes](threads-or-processes.md) | What executors cost as processes, and what a death costs as threads |
| [throttling-by-delay](throttling-by-delay.md) | Two collapses that outlasted their cause, and what ended them |
| [busy-callees](busy-callees.md) | Executors that waited for a core, and the chains that were run again for it |
| [a-packed-history](a-packed-history.md) | Halving what a write costs a store |
| [cheaper-misses](cheaper-misses.md) | Fewer packets and wake-ups for misses, and reads beside a stalled store or a refill |
| [full-caches-and-cheaper-fills](full-caches-and-cheaper-fills.md) | Room matters more than the policy of eviction, and why a miss is still far from its floor |
| [naps-in-a-fleet](naps-in-a-fleet.md) | Fewer wake-ups and trips to memory for a miss, and rounds of packets that gained nothing |
| [losing-a-zones-relays](losing-a-zones-relays.md) | Replays that went through whole fan-outs, and lists that took minutes |
| [reads-before-catching-up](reads-before-catching-up.md) | A store whose backlog kept its reads waiting |
| [one-flow-control](one-flow-control.md) | Replacing all of those rules with one mechanism, and where it still fails |
| [steering-by-queues](steering-by-queues.md) | Telling a queue from distance, and bursts and faults on separate machines |
| [a-cold-start](a-cold-start.md) | Where a read waits in a step from nothing, and what a lost machine costs |
| [a-committed-profile](a-committed-profile.md) | Every release build is trained, by a profile in the repository |
| [stutter](stutter.md) | Why machines that lose time to their hosts refused calls while half idle, and never stopped |
| [seniority-for-retries](seniority-for-retries.md) | A client that keeps trying gets its turn |
| [what-a-killed-executor-costs](what-a-killed-executor-costs.md) | Little, and a rise in p99 that had another cause |
| [local-routing](local-routing.md) | Gateways × executors, removed |
| [a-quiet-fleet](a-quiet-fleet.md) | What controllers hear from 200 machines, and not replacing a lost zone |
| [scaling-by-cpu-time](scaling-by-cpu-time.md) | How many executors to run |
| [sizing-a-machine](sizing-a-machine.md) | Caches from its memory, and an executor for each core |
| [pinning-threads](pinning-threads.md) | A core for each busy thread, where the kernel left cores idle |
| [the-hop-to-an-executor](the-hop-to-an-executor.md) | Longer windows under load, cores for each machine of a local cluster, fewer executors, and a cache before the allocator |
| [stalls-near-the-top-rate](stalls-near-the-top-rate.md) | A driver that starts late, and why a local cluster no longer divides its cores |
| [a-flat-profile](a-flat-profile.md) | Pinned executors, cheaper recalls, and remedies for a burst that were not kept |
| [inside-a-call](inside-a-call.md) | Cheaper promises and recalls, zod's first use, pages of an index, and a spare executor |
| [reads-in-executors](reads-in-executors.md) | A trip that threads need not make, prefetches that overlap, what else was tried, and why a cold page was not halved |
| [gateway-threads](gateway-threads.md) | One gateway with several threads for HTTP, and a window that stretches |
| [replace-at-the-same-address](replace-at-the-same-address.md) | Deaths that change no roster |
| [local-clusters](local-clusters.md) | Starting and stopping processes with no supervisor |

| Speed | |
|---|---|
| [baseline](baseline.md) | The first commit that served |
| [pushes-misses-and-ticks](pushes-misses-and-ticks.md) | Both sides of three trade-offs |
| [pushing-new-rows](pushing-new-rows.md) | Sending a post with the change that names it, and learning what is read with it |
| [moving-a-large-cache](moving-a-large-cache.md) | Whole records until the keys are listed, so that a change of relay takes no long step |
| [caches-in-a-fleet](caches-in-a-fleet.md) | Shards by relays, waiting for a cache that lags, and why dropping busy keys and patching feeds lost |
| [ordered-feeds](ordered-feeds.md) | The order in each append and read, so that a feed needs no migration, and why a raised `keep` needs a log |
| [sharing-a-busy-keys-log](sharing-a-busy-keys-log.md) | Workers share what reads have worked out about a busy key, and a read stops when its effort runs out |
| [fan-out-or-merge](fan-out-or-merge.md) | Timelines with no fan-out, merged through a dense table, and why Murmurline still fans out |
| [caches-at-the-peak](caches-at-the-peak.md) | A synthetic fleet round one cache and one relay; sender threads, fewer packets and paced moves |
| [shards](shards.md) | Dividing the keys among relays, and what still grows too fast in simulated fleets |
| [runs/old-images](runs/old-images.md) | An independent check of admission, with whole machines from old images: seven findings |
| [runs/performance-of-the-first-design](runs/performance-of-the-first-design.md) | Every run of the design that was rebuilt |
| [runs/top-rates-on-one-machine](runs/top-rates-on-one-machine.md) | Every run of the search, for Hence and for Redis |
| [runs/at-fixed-rates](runs/at-fixed-rates.md) | The tables that those replaced |
| [runs/side-by-side](runs/side-by-side.md) | The rebuild against the first design and Redis: half the latency, and only a tenth less CPU |
| [a-cold-pages-tail](a-cold-pages-tail.md) | A page's trips, when to hedge them, and a store's thread in a fleet |
| [leaders-on-a-fleet](leaders-on-a-fleet.md) | Why ledgers kept moving and came to share leaders, and what a leader's packets are |
| [floors-that-caches-have-reached](floors-that-caches-have-reached.md) | Why barriers made a fleet's reads wait, and how far floors now trail |
| [warming-a-wide-fleet](warming-a-wide-fleet.md) | Batches in a flooded store, which wait a read reports, and which packet leaves first |
| [why-the-peak-failed](why-the-peak-failed.md) | Packets at the storage machines, caches that a stalled ledger emptied, and how long warming takes |
| [why-the-peak-collapsed](why-the-peak-collapsed.md) | A cache that leaves all its relays at once cannot keep up, and why caches keep growing |
| [a-cold-pages-hops](a-cold-pages-hops.md) | Misses through a relay, through one on each machine, or straight to the stores |
| [runs/last-runs](runs/last-runs.md) | The demo, the tests and the checks, on the code as it now is |
| [runs/slow-machines](runs/slow-machines.md) | Slow links, disks and machines at 60% of the top rate, and a stall as a cache's index doubles |
| [runs/twelve-machines](runs/twelve-machines.md) | The top rate for each core on separate machines, and bursts and faults again: floors missed |
| [runs/forty-nine-machines](runs/forty-nine-machines.md) | 49 machines against 7, and what gives way |
| [runs/waits-on-seven-machines](runs/waits-on-seven-machines.md) | No switch sets p99, but the driver had |
| [runs/forty-nine-machines-again](runs/forty-nine-machines-again.md) | 336,000 a second within the wider limits |
| [runs/the-whole-peak](runs/the-whole-peak.md) | 193 machines, whose caches never became warm |
| [runs/before-the-second-peak](runs/before-the-second-peak.md) | What the lab's tunnel carries; one slow machine in eight; 400,000 a second on 49, and their cost against 7 |
| [runs/the-whole-peak-again](runs/the-whole-peak-again.md) | 201 machines answer the peak's rate, miss its limits, and collapse in the fifth minute |
| [runs/top-rate-after-the-speed-work](runs/top-rate-after-the-speed-work.md) | A quarter less CPU, and no run within the limits |
| [runs/top-rate-undivided](runs/top-rate-undivided.md) | 1.54 times the top rate of 282b1eab, and every run |
| [runs/top-rate-with-pinned-executors](runs/top-rate-with-pinned-executors.md) | The trained build against 282b1eab again, with each role's CPU |
| [runs/seventy-five-minutes](runs/seventy-five-minutes.md) | Memory levels off, a request gets a quarter dearer, and a crowded host misses the limits |
| [runs/seventy-five-minutes-again](runs/seventy-five-minutes-again.md) | With default settings CPU and heaps level off, and most windows that miss the limits come with the host's delays |
| [runs/thirty-minutes-at-seventy-percent](runs/thirty-minutes-at-seventy-percent.md) | Ten windows over the limits, and p99 during folds, merges, scrubs, a copy and purges |
| [what-causality-costs](what-causality-costs.md) | Against a build without it |

| Evidence | |
|---|---|
| [promises](promises.md) | Every promise, and what checks it |
| [fleet](fleet.md) | An earlier design on 200 machines: faults, load and cost |
| [runs/promises-eighth-check](runs/promises-eighth-check.md) | The last check of every promise in one undivided run |
| [runs/promises-eleventh-check](runs/promises-eleventh-check.md) | The latest check of every promise, also under overload |
| [runs/promises-tenth-check](runs/promises-tenth-check.md) | The check before it, which also had added ledgers and twelve gateways |
| [runs/the-read-path-checked](runs/the-read-path-checked.md) | An independent check of the speed work on memos, caches, relays and stores |
| [runs/the-write-path-checked](runs/the-write-path-checked.md) | An independent check of added ledgers, clears, expiry, sends and `hence each` |
| [runs/test-command-and-cases-after-recovery](runs/test-command-and-cases-after-recovery.md) | Four failures of the test command, the outside cases, and doubts that have no test |
| [runs/test-command-and-cases-after-the-speed-work](runs/test-command-and-cases-after-the-speed-work.md) | Eleven failures, of which one is not traced |
| [runs/the-outside-cases-on-the-final-code](runs/the-outside-cases-on-the-final-code.md) | 183 outside scripts with 13 failures traced, folders of 282b1eab, the demo and the package |
| [an-outside-check](an-outside-check.md) | Checking the promises on what clients see |
| [runs/promises-after-the-fixes](runs/promises-after-the-fixes.md) | The first of the checks of [every promise](promises.md) since b050f8b, which that page lists |
| [runs/read-errors-and-holes](runs/read-errors-and-holes.md) | An independent check of read errors, recoveries and upgrades, and of the tests that were changed with them |
| [runs/seeds-and-cost-of-recovery](runs/seeds-and-cost-of-recovery.md) | Unused seeds of every series, five failures traced, and speed against 282b1eab |
| [runs/deleting-and-shared-backups](runs/deleting-and-shared-backups.md) | An independent check of `hence delete`, shared backups and restores in parts |
| [runs/backups-and-exports](runs/backups-and-exports.md) | An independent check of backing up, restoring, repairing and exporting |
| [runs/chains-jobs-and-users](runs/chains-jobs-and-users.md) | An independent check of busy guards, jobs, users and the sender thread |
| [runs/live-queries-rounds-and-senders](runs/live-queries-rounds-and-senders.md) | An independent check of live queries, barriers in groups, patches and sender threads |
| [runs/outages-by-fault](runs/outages-by-fault.md) | The longest waits under 100 faults, and which fault catches each broken rule |
| [runs/scaling-scenarios](runs/scaling-scenarios.md) | Waking, bloat, gaps, shrinking and the rest, against their goals |
| [runs/final-seeds-and-scale](runs/final-seeds-and-scale.md) | An independent check: unused seeds, two failures traced, and the scenarios of scale at full size |
| [runs/seeds-without-each-rule](runs/seeds-without-each-rule.md) | What fails in the simulation when a rule is taken out |
| [an-npm-package](an-npm-package.md) | A launcher that execs, and test clusters that outlive no test |
| [simulation](simulation.md) | The whole cluster from a seed |
| [the-test-command](the-test-command.md) | Running its programs side by side, and a quick tier |
| [ageing-a-store](ageing-a-store.md) | Four weeks in ten seconds, and a second rewrite that they showed |
| [crashes-at-each-operation](crashes-at-each-operation.md) | Tests that miss no sync of the store, nor its guard against a race |
| [checked-load-from-many-drivers](checked-load-from-many-drivers.md) | Checking every answer at scale |
| [an-honest-benchmark](an-honest-benchmark.md) | Replayed users, an archive that nobody read, and runs too short |
| [cold-pages-that-are-cold](cold-pages-that-are-cold.md) | Absent users that runs share out, and drivers that speak HTTP/2 |
| [second-readings](second-readings.md) | Reprieves, the engine's short cuts and three late changes, checked by another |
| [runs/changed-fault-tests](runs/changed-fault-tests.md) | An independent review of every fault test and promise that was changed |
| [runs/steady-after-the-trained-build](runs/steady-after-the-trained-build.md) | The yardstick in turns with 6e8331e6, and at 48,000 and 60,000 a second |
| [runs/the-peak-with-full-caches](runs/the-peak-with-full-caches.md) | The peak and its rehearsals, with full caches, ten-function calls and lost relays |
| [runs/where-the-peaks-time-goes](runs/where-the-peaks-time-goes.md) | The whole peak for ten minutes, by phase and by step |
| [runs/forty-nine-machines-before-and-after](runs/forty-nine-machines-before-and-after.md) | What the changes that followed it gained in a fleet |
| [runs/steady-after-the-peak](runs/steady-after-the-peak.md) | What those changes gained on one machine, and what is left |
| [runs/last-seeds-and-indexes](runs/last-seeds-and-indexes.md) | The seeds that failed once the new mechanisms were together, and an independent try of indexes |
| [runs/seeds-after-the-speed-work](runs/seeds-after-the-speed-work.md) | The fixed seeds that failed after the speed work, and their causes |
| [runs/a-thousand-machines](runs/a-thousand-machines.md) | 3,000 serving nodes on 500 machines: no wrong answer, and a collapse that began with cold caches |
| [runs/five-hundred-machines-again](runs/five-hundred-machines-again.md) | The same evening after the relays' fixes: no wrong answer, 18% of requests refused at 3,000 nodes, and a recovery as it shrank |
| [runs/changed-tests-at-the-limits](runs/changed-tests-at-the-limits.md) | An independent review of the tests that changed with the fixes at the limits |
| [runs/cases-after-the-limits](runs/cases-after-the-limits.md) | The independent cases after the fixes at the limits: 135 of 138 pass, two cannot set themselves up, and one fails |
| [runs/the-last-checks](runs/the-last-checks.md) | Records, rolls, cases, seeds and timings on the final code: no loss or wrong answer, and the limits on time that were missed |
| [runs/a-fifth-evening](runs/a-fifth-evening.md) | The evening with 3,000 nodes and default settings, twice: no wrong answer, but calls are refused as a zone returns, leases lapse and barriers are slow |
| [runs/a-fourth-evening](runs/a-fourth-evening.md) | The evening at a fifth of its size, after the fixes for stale relays and brokered leases: no call refused, and 22 leases that should not have lapsed |
| [runs/a-third-evening](runs/a-third-evening.md) | The evening on 500 machines, with more cores and the fixes for a slow fleet: no wrong answer and no call failed by the growth, but leases lapse, and calls are refused as a zone returns |
| [runs/every-promise-before-the-release](runs/every-promise-before-the-release.md) | An independent check of every outside case, of records under faults, and of placement, power cuts, full disks and limits |
| [runs/last-checks-of-growth](runs/last-checks-of-growth.md) | An independent check of earlier releases' data, two ways to install, unused seeds and the known issues |
| [runs/read-by-a-newcomer](runs/read-by-a-newcomer.md) | An independent reading of the manual, the changed tests and three risky changes, and a trial of streams, recipes and exports |
| [runs/growth-and-speed-checked](runs/growth-and-speed-checked.md) | An independent check of the new features and the speed work, and of the tests that they changed |
| [runs/replaced-mechanisms-checked](runs/replaced-mechanisms-checked.md) | An independent check of the clock, expiry, the top level, disks, sends and routes, with what it left open |
| [runs/known-wrong-answers-settled](runs/known-wrong-answers-settled.md) | A held-up clear, jobs imported twice, id packages, and four failures traced |
| [runs/the-last-changes-read](runs/the-last-changes-read.md) | An independent reading of the packet budget, stalled ledgers, and the fixes to growth and deleting |
| [runs/final-checks](runs/final-checks.md) | The last checks of the fixes, each failure, and what the fixes cost |
| [runs/a-first-hour](runs/a-first-hour.md) | An independent check of the README, the npm package, the tutorial and a newcomer's mistakes |
| [hostile-input](hostile-input.md) | Fuzzing, floods and runaway functions |
| [tags-are-not-names](tags-are-not-names.md) | A wrong answer that no test could have drawn |
| [limits-that-are-no-bugs](limits-that-are-no-bugs.md) | Reported losses and leaks that were left as they are, and why |
| [runs/three-tests-of-424dc34a](runs/three-tests-of-424dc34a.md) | A record under faults, streams and indexes, and operators' commands: sixteen finds |
| [runs/the-fixes-after-424dc34a-attacked](runs/the-fixes-after-424dc34a-attacked.md) | Seven tests of the fixes, and 37 finds, most of them new faults |
| [runs/the-fixes-after-424dc34a-timed](runs/the-fixes-after-424dc34a-timed.md) | Three pairs of runs at 20,000 a second: about 2% more CPU |
| [runs/cases-that-fixes-keep-from-starting](runs/cases-that-fixes-keep-from-starting.md) | Three independent cases that can no longer set up their bugs, and two patches |

Each bug that was found after b050f8b has a file in [`bugs/`](bugs): how it showed, its cause, the fix, its test and what that cost.
It says who found it, except for about forty of the earlier ones, where only the run or the search that showed it was recorded.
[What the fixes cost](runs/what-the-fixes-cost.md) adds those up. Those of two earlier reviews were fixed before b050f8b, and are told with their designs:

| The bug | Where |
|---|---|
| Work that was not awaited counted in part | [what-a-function-is-promised](what-a-function-is-promised.md) |
| A deploy changed a guard, a kind or a `keep`, also by a declaration inside a function | [what-a-deploy-may-change](what-a-deploy-may-change.md) |
| A jump of the clocks stopped writes | [wrong-clocks](wrong-clocks.md) |
| Old code filled the registry | [room-in-the-registry](room-in-the-registry.md) |
| The loss of one store filled the rest | [full-disks](full-disks.md) |
| Read errors, bad sectors or one flipped bit cost sound rows, and a lost id could not be given up | [damage-and-lost-keys](damage-and-lost-keys.md) |
| Overwrites filled a disk, a large delete freed nothing, and files piled up | [garbage](garbage.md) |
| A drain stopped reads | [records-during-a-copy](records-during-a-copy.md) |
| A large cache could not change its relay | [moving-a-large-cache](moving-a-large-cache.md) |
| A flood of HTTP/2 settings, and a bare line feed in a chunk | [hostile-input](hostile-input.md) |
| An import kept what had moved away, and took longer names and other spellings than functions do | Commit 38f2bf6f |
| Recalled memos escaped the limit on CPU time, and `mergeNewest` counted repeats | Commit 7bcf801a |
| A very large key could not be copied | Commit 8f693d24 |

[`runs/`](runs) has the logs of benchmarks, simulations and checks, failures included.

Two things that entries mention are not in this repository. **The design** is the plan, with its trial
measurements, that was written before any code; its [numbered rules](../docs/internals/rules.md) are kept here.
**The yardstick** is an outside load driver and checker for Murmurline, which also runs the same app on Redis.
