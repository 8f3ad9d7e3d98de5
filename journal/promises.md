# What Hence promises

Everything that the project's requirements, its interface's contract and its documents promised at b050f8b about correctness, durability, availability and security.
An independent check made the list from those texts alone. It is frozen: keep the numbers and the wording. Where the documents promised less than the requirements or the
README, the stronger version is listed, and the difference is in italics. Sources in lower case, other than the requirements and the contract, are in this folder.

**Checked by** names what tests a promise from outside, on real processes. Plain names are promises of [`hence-check`](../docs/guide/guarantees.md#checking-it).
Names *in italics* are that independent check's own scripts, which are not in this repository; the longer ones run under `hence-check record`, and are judged by
`hence-check judge`. "Nothing" means nothing from outside: the project's other tests may have it.

**Last seen** covers only the runs of [a first check](runs/promises-after-the-fixes.md), [a second](runs/promises-second-check.md), [a third](runs/promises-third-check.md), [a fourth](runs/promises-fourth-check.md), [a fifth](runs/promises-fifth-check.md), [a sixth](runs/promises-sixth-check.md) and [a seventh](runs/promises-seventh-check.md), on one machine, which name their commits.
The third and the last three had [a whole `hence-check run`](../docs/guide/guarantees.md#the-last-checks). The fourth tried two faults at once, and most of what the others had left out. "Held" means that none of them broke
the promise, and no more than that. Many bugs that broke a promise at b050f8b need a request or a timing that these runs lack: each has its own test, and a file in [the journal](.).
So a promise that held may still have a known issue. The newest are named here, and [the README](../docs/known-issues.md) has all.

## Durability

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P1 | A write that got a 200 is on three synced disks in at least two failure domains. | requirements; README; guarantees (durability) | durability | Held, also with disks hung to test the moment of the 200 |
| P2 | An acknowledged write survives any two machine crashes, and the loss of any two disks or one zone's disks. *The documents add "before repair has finished".* | requirements; guarantees (durability) | durability; *attrition, five machines*; *pairs, storms* | Held, also with two nodes on a machine and two of etcd's disks lost, and beside other faults. That a crowded store may [drop rows](bugs/crowded-store-drops-sound-rows.md), and leave two copies, is a [known issue](../docs/known-issues.md) |
| P3 | No acknowledged write is lost when every process is killed or the power fails everywhere. There is no clean shutdown: any signal is safe. | guarantees; operating (Day to day) | durability; *blackouts, five machines* | Held, also with two empty disks, and in the middle of other faults |
| P4 | `hence down` stops every process and keeps the data. After `hence up` on the same folder, data, apps, keys and tokens still work. | contract | *down and up* | Held |
| P5 | A node started on whatever its folder holds (empty, old, torn, damaged), or one that joins under a known name, loses no acknowledged write. | contract; operating (On many machines) | durability; *five machines, monkey, namesakes, name taken back* | Held, for etcd's folders too. A folder whose node has been replaced is now refused without `--take-over` |
| P6 | With more than two disks lost, Hence stops rather than guesses, if it can tell. Only `hence ledger recover` and `hence storage recover` give up acknowledged writes, and only those that the lost disks alone held. | guarantees (Not promised) | durability; *blackouts* (that `ledger recover` loses nothing else) | Held with up to two machines away, with every replica of a range wiped, and through both commands after real losses. That stores which were down may [skip writes after a recovery](bugs/recovery-stamps-into-the-past.md) is a [known issue](../docs/known-issues.md) |
| P7 | With `--recover-after-s`, two members on their own disks go on by themselves, and lose nothing if one of the two disks is as its node left it. A wiped disk does not count, one member alone waits, and the third may return at any time. | operating (Restarting without an operator) | *recover after* | Held |
| P8 | Damage to stores' disks costs only the ids that no replica can read. A read error that passes costs nothing, even on every replica at once. A lost id is never taken for an absent one. | guarantees (damage); operating (Scrubbing) | durability; *read errors, bad sectors, last copy damaged* | Held. A read error that [lasts through a salvage](bugs/salvage-during-a-read-error.md) costs its keys, a [known issue](../docs/known-issues.md). So is one that lasts on [every member of a ledger](bugs/ledger-read-errors-that-pass.md), which then needs an operator |
| P9 | Scrubs find and repair rot in ledgers and stores without an operator. A ledger never deletes a file that it could not read. | operating (Scrubbing) | *ledger rot, spares* | Held, for stores too |
| P10 | `hence storage recover` empties only ids with no good copy, at one moment on every replica and cache, and refuses while a store is down or a file is missing. | operating (Keys with no good copy) | durability, progress; *lost id* | Held. It once asked for `--without-missing-files` with no need, which is [fixed](bugs/recover-erases-sound-rows.md) |
| P11 | Adding, draining, filling and removing storage, spares, and moves or splits of ranges lose nothing. Each range has three replicas, always in two zones. | operating (Day to day; Where ranges go) | durability; *drains, spares, attrition, monkey* | Held |
| P12 | Restoring etcd from a snapshot of any age loses nothing that the stores hold. Nodes refuse to found a new cluster over their disks when the registry has lost the map. | operating (Restoring etcd) | durability; *old registry, lost map* | Held, also after all members had left, and with a lost map. If most controllers have been replaced since, it [takes stand-ins](bugs/restore-after-controllers-changed.md) to serve again, a [known issue](../docs/known-issues.md) |
| P13 | A node refuses a folder of another format and changes nothing in it. Builds that differ refuse each other. | operating (Versions) | *formats, upgrade* | Held. A cluster of b050f8b goes on under the new build. That an upgrade can [stop an app](bugs/upgrade-stops-an-app.md) is a [known issue](../docs/known-issues.md) |
| P14 | A deploy or rollback that would lose data (a family's kind, a lower `keep`) or break retries (a guard) is refused without `--allow-loss`, and code cannot get round that. | reference (What a deploy may not change) | *guard changed, kind changed, inner keep* | Held |

## Causality and sessions

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P15 | Once a client or request has seen a write, it never sees state that lacks a write that this depended on (what its request read, and what its session had seen or written). | requirements; guarantees (causality) | causality | Held |
| P16 | Under any partition or fault, no answer is causally inconsistent: a fault costs time, never an answer. | requirements; README | causality; *role pauses, long pauses, councils* | Held, also under hundreds of pairs of faults |
| P17 | A request's writes become visible all together or not at all. That includes work that it did not await, or else it is a 422. | contract; guarantees (atomicity) | atomicity; *unawaited* | Held under faults. **Broken** in the sixth and seventh checks by writes that wait in a module for another call, a [known issue](../docs/known-issues.md) |
| P18 | All functions of a request read one snapshot plus the request's own writes, on whichever executors they run, and all run the code of one deploy. | requirements; guarantees (one snapshot) | one snapshot; `scenario rollout` | Held, also through deploys and rollbacks, and in the small scenario |
| P19 | A callee sees its caller's writes so far, the caller sees the callee's once it returns, and the writes of a call that throws are dropped. | contract | one snapshot, atomicity | Held. An independent tester then saw a callee's writes [show before it was seen to return](bugs/caller-sees-writes-early.md), since fixed |
| P20 | A session reads its own writes, through any gateway and executor. | requirements; guarantees (sessions) | sessions | Held |
| P21 | A session's reads never go backwards, through any gateway and executor. | requirements; guarantees (sessions) | sessions | Held |
| P22 | A token is on every 200 and 422, has at most 256 characters, replaces those sent, can be joined with others and handed over, and works however old it is. | contract; reference (Late writes) | sessions, statuses; every longer script uses its first token again at the end | Held, for tokens some minutes old |
| P23 | Apps share no state and no idempotency keys, but a token carries causes from one to another. | guarantees (apps) | apps | Held |
| P24 | No request that begins after a barrier's 200 misses it, in any session, on either side of a partition. Calling a barrier makes the whole request one. | contract; guarantees (barriers) | barriers; *councils* | Held |
| P25 | Mutations with the same guard run as if one at a time. Calling a guarded function without its guard throws. | contract; guarantees (guards) | guards | Held |
| P26 | A memo gives exactly what running it in this request would give, after a barrier or an import too. Results that use time or chance, and errors, are not kept. `hence dev` reports a memo that differs. | reference (Memos) | all of `hence-check` (half its reads); *memos* | Held under faults. **Broken** in the sixth and seventh checks by a memo that shares a module's lock, a [known issue](../docs/known-issues.md) |
| P27 | `ctx.now()` is the same in all of a request's functions and within about a second of most machines' clocks. `ctx.uuid()` never repeats and cannot be guessed. | contract; guarantees (context) | context | Held |

## Retries and statuses

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P28 | Retried requests apply their writes exactly once, even if the function is random. *The documents limit this to the receipt's life (an hour), after which a key that is no UUIDv7 counts as new; the contract agrees.* | requirements; guarantees (exactly once) | exactly once; *pauses past receipts* | Held, also through pauses longer than a receipt's life. A retry after [a restore of etcd that undoes its mutation](bugs/restore-changes-a-guard.md) is a [known issue](../docs/known-issues.md) |
| P29 | Every attempt with a key gets the first outcome, body included, with or without a token, for the receipt's life in elapsed time. | contract; guarantees (exactly once) | exactly once; every longer script uses its first key again at the end | Held since bdb3d2f. Before it, **broken** after a `hence ledger recover` that lost nothing. See also the known issue under P28 |
| P30 | After the receipt's life a UUIDv7 key gets 410, and is never applied again. | contract | exactly once, with `--receipt-life-s 90` | Held |
| P31 | A key reused with other arguments, or for another function, gets 409 and applies nothing. A 409 means that the other arguments were applied. | contract; guarantees (reused keys) | reused keys | Held |
| P32 | A mutation without a key is applied at most once. | guarantees (refusals) | refusals | Held |
| P33 | A 422 is never applied under its key. No fault of the platform is ever a 422. Running out of the request's time is a 504. | contract | statuses, exactly once | Held |
| P34 | After 400, 401, 403, 404, 405, 409, 410, 413, 431 or 507, that attempt applied nothing. Errors are `application/problem+json` with `code`, `detail` and `retryable`. | contract; reference (Errors) | refusals, statuses | Held |
| P35 | Wrong clocks never apply a write twice or lose one. A key dated as most clocks are is not refused, and mutations with other keys or none work in every case. | operating (Wall clocks); guarantees (statuses) | statuses, context; *clock glitch* | Held for wrong clocks. Before bdb3d2f, **broken** as P29 was |
| P36 | The client in `sdk/` reads its own writes and never goes back however many calls run at once, keeps its key across retries, and says truly whether the writes were applied. | sdk/README | *client* | Held, with lost and late requests under faults |

## Values

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P37 | Registers and maps: the last write wins, in one order that all readers agree on and that respects causes. | contract; guarantees | register, map | Held |
| P38 | Versions: all puts are kept until a put that saw them. | contract; guarantees | versions | Held |
| P39 | A counter is the sum of all adds, and a max the highest value raised. | contract; guarantees | counter, max | Held |
| P40 | Sets: an add wins over any remove that did not see it. | contract; guarantees | set | Held |
| P41 | With `onlySeen`, a remove or a put overrules only what the client's token had seen (for a set, while the token is younger than half of `--history-s`). | reference (Late writes) | late writes | Held since 0b9d2ed, also for tokens older than half the history. **Broken** for those before it |
| P42 | Feeds keep all entries up to `keep`, in one order that respects causes. `mergeNewest` gives the greatest distinct entries. | contract; reference (Merging feeds) | feed; *merge repeats, merge imported* | Held |
| P43 | The same holds of sets, maps and feeds of any size. Pages come in the order of UTF-8 bytes, `after` is exclusive, `getMany` and `hasMany` answer in the order asked, `null` is a value, and values read are frozen. | contract; guarantees (large values) | large values; *huge key* | Held |
| P44 | Murmurline: one user for a handle; no reply before its post and nothing `missing`; no post after its hide or block was answered. | requirements; contract (Murmurline) | `hence bench` | Held for 100 s under faults |

## Imports

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P45 | An import replaces the keys that it names whole, at one moment, in caches and memos too, and leaves all others alone. Importing twice counts nothing twice. | importing | imports; *monkey, five machines, node pauses* | Held |
| P46 | When the command exits with 0, every replica has the data on disk and no later request misses it. One that is unfinished or given up never shows. | importing | imports | Held |
| P47 | A write saved after an import's moment applies on top of it, and a remove or put that did not see the import does not undo it. | importing | imports | Held |
| P48 | An import can be stopped and resumed, refuses other input, rides out the failure of any node, can come from many commands or a pipe (exit 75), and with `--name` is done once. | importing | imports (nodes' failures); *imports* | Held, but for [known issues](../docs/known-issues.md) with the wrong lines in a pipe, and with a name after a restore. In the sixth check, before f53c0e3e, **broken** by other input while a store lagged |

## Convergence and repair

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P49 | Concurrent writes merge to identical values everywhere within 10 s of healing. *The documents add that refilling a large disk takes as long as copying it.* | requirements; guarantees (convergence) | convergence; all the longer scripts | **Missed** three times, by up to 2.1 s, in [the last whole run](runs/last-runs.md). **Missed** once in [the seventh check](runs/promises-seventh-check.md)'s whole run, by 0.5 s, as `hence verify` read large ledgers after a restart of all storage, and at the same point in [the sixth](runs/promises-sixth-check.md)'s by 5.7 s. **Missed** once in the fifth's, by 12 s, as [stores counted colliding ids](bugs/counting-keys-stalls-a-reread.md), since fixed. Held in a whole run on a2b2ecd. Before, it was **missed** four times in that of [the third check](runs/promises-third-check.md), and 49 times in the second: `hence verify` passed late once ledgers were large. That a store with little memory can [stay behind](bugs/small-store-stays-behind.md) is a [known issue](../docs/known-issues.md) |
| P50 | On a small cluster a dead executor is replaced and two wiped nodes are whole within 30 s, and `scale` takes effect within 60 s. | contract | convergence, progress; *repairs* | Held in the second, third and fifth to seventh checks. **Broken** once in the first, when [failovers fed each other](bugs/failovers-feed-each-other.md) |
| P51 | `hence verify` exits 0 only if every key and ledger has all its copies and they are identical, and it works under load. | contract; operating (Verifying) | convergence, which trusts it | It passed under load, and mostly failed while no store could read: on a cluster seconds old it passed then, as it read the kernel's cache, which is [fixed](bugs/verify-reads-the-cache.md). That it finds every difference was not tried |
| P52 | A store that has been down for `--repair-after-s` has its ranges copied elsewhere, and a ledger replaces a lost member, without an operator. | operating (Where ranges go; When something is wrong) | convergence; *attrition* | Held |
| P53 | Deleted and overwritten data leaves every store's and ledger's files within `--purge-after-s`. | operating (Deleted data) | *purge* | Held |

## Availability

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P54 | The README's five promises hold, and faults cost only time, through the loss of any two machines or one failure domain. *The guarantees narrow this: service needs five controllers and five members of etcd, three storage nodes left in two zones, and in each ledger a member that has not restarted, or all three. So by default a restart of everything with one machine gone serves nothing until an operator acts.* | README; guarantees (progress) | progress; *attrition, blackouts* | Held in the third and fifth to seventh checks, but for the times under P49. A restart with a member away waits for an operator, as documented |
| P55 | Reads and writes go on while any two machines, or one zone, are cut off, frozen or slow. No request waits 15 s. | guarantees (progress) | progress; *long pauses, node pauses, slow links, slow cores, partial cuts* | Held in [the seventh check](runs/promises-seventh-check.md)'s whole run, but **missed** by 1 s in one of its scripts, most likely for want of CPU. In the sixth, **missed** by 0.05 s in the restart under P49, and under overload as P66 was. Held in the third check, for machines that are lost, frozen, behind slow links, or wholly or partly cut off, and in the fifth. Earlier ones found it **broken** by [a leader that reaches only its backups](bugs/islanded-leader.md) and by serving machines that reach no storage, both since fixed, and by an overloaded machine and [failovers that fed each other](bugs/failovers-feed-each-other.md). The fourth found it held for pairs of half-broken machines, but **broken** as P73 was. One simulated seed found it **broken** by [a slow store that keeps its reads](bugs/slow-store-keeps-its-reads.md), which is open |
| P56 | Writes resume within 1 s (median) and 1.5 s (p99) of the failure of a ledger's member. Executors' deaths fail no request. | guarantees (Measured outages); scaling | `scenario failover`, `scenario gaps`; `hence-check` only prints it | The longest write waited 184 ms in the 40 faults of the fourth check's `scenario failover`, and 495, 214, 272 and 533 ms in the third and fifth to seventh checks' whole runs. In the first it was 1.5 to 2.9 s in three runs of 15, on a crowded machine, which were not traced |
| P57 | Service returns by itself once a fault has healed, and nothing stays stuck. Where an operator is needed, `hence status` says what the cluster waits for, and the remedy in the operator's guide works. | operating (When something is wrong) | progress; all the longer scripts | Held in the third, sixth and seventh checks. In the second, writes waited 16 s after a ledger's members had all been replaced; in the third, 6 s in all. A replaced folder now needs `--take-over`. In the fourth, service once took 15.7 s to return after a restart of everything, with 880 machines switched off, which [has since been fixed](bugs/machines-that-are-off-delay-a-restart.md). In the fifth it was **broken** as P49 was, and a read waited 18 s. See also the known issues under P12 and P13 |
| P58 | With most of etcd down, requests go on, nodes can start and commands work, unless a ledger must change members. | operating; guarantees (Not promised) | progress; *role pauses* | Held for requests, and for nodes that start on their own folders. A controller that had lost its disk waited for etcd, which has [since been fixed](bugs/replaced-node-returns.md) |
| P59 | A member of etcd that has lost its disk can be replaced in etcd's own way. The registry does not fill up, and a NOSPACE alarm is cleared. | operating (Room in the registry; When something is wrong) | progress; *many deploys, alarm* | Held: two members with empty disks came back by themselves, and the alarm was cleared |
| P60 | A cluster can be restarted under load a zone at a time. Settings can be changed while it runs, all but the lease. | operating (Day to day); reference (Settings) | *settings, down and up* | Held |
| P61 | A drain finishes and fails no request, and the drained nodes can then be stopped. Draining stores take ranges again while failures leave too few others. A node that has gone for good can be removed. | operating (Day to day); scaling (Storage) | progress; *drains, attrition* | [The fourth check](runs/promises-fourth-check.md) found it **broken** by [frequent imports](bugs/imports-keep-a-drain-from-ending.md), since fixed. Otherwise held, but for one that was given up after 90 s on an overloaded machine |
| P62 | Spares are brought in when disks or load call for it, or to make up for a lost machine, and are let go again. | operating (Where ranges go; Disk space) | *spares* | Held for load, lost machines and disks |
| P63 | A full cluster answers reads and retries of saved mutations, accepts deletes, refuses the rest with 507, and recovers by itself once there is room. No node stops for lack of space, and overwrites alone do not fill a disk. | operating (Disk space; Deleted data) | progress; *full disks, overwrites, big delete, import too big* | Held in the third and fifth to seventh checks. In the second, writes were once refused for 17 s after there was room, as moving ledgers filled it again |
| P64 | A deploy or a rollback fails no request. | reference (Commands) | statuses; `scenario rollout` | Held, also through 100 deploys in `scenario rollout` |
| P65 | A cache keeps its keys and goes on serving when it changes relay. If all of a shard's relays fail, others stand in. | operating (The machine's cache); scaling | *large cache*; *settings (shards)* | Held |
| P66 | Overload is refused with 429, a client that keeps trying gets its turn, a flood of one function waits behind itself, and background work never starves. | flow-control; operating (Background work) | progress, under overload; *floods* | Held in the seventh check's overload, where the longest write waited 13.7 s. **Broken** in both of [the sixth check](runs/promises-sixth-check.md): five writes were refused for 15 to 20 s, as [senior retries lost their turns](bugs/senior-retries-refused.md), since fixed. Before, it held for five kinds of flood. In an overload of eight minutes no request waited over 8.8 s, and in one of three minutes on fewer cores 10.6 s |
| P67 | A request ends within its limit (30 s, or `Hence-Timeout`), with an answer or a 504. | contract; flow-control | statuses, progress | Held |
| P68 | `/health` is 200 only while the gateway can start calls; `/health/live` and `/health/ready` tell a stuck or waiting role. The gateways' URLs never change. | operating (Watching it); contract | *health* | Held. When all storage has stopped, `/health` is 503 in under 3 s, but on a machine with no executor only after its next call |

## Scale

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P69 | Executors scale from zero to thousands and back. A call wakes an app from zero, load adds executors, and `--max 0` refuses calls as retryable. | requirements; contract; scaling | *from zero*; `scenario wake`, `scenario evening` | Held for tens of executors, in `scenario wake`, and in a small `scenario evening` |
| P70 | Metadata does not grow with the number of executors that have come and gone. | requirements; scaling (Metadata bloat) | `scenario bloat` | Held with 205 executors |
| P71 | A ten-function request whose executor dies finds its versions elsewhere or fails cleanly. | requirements; scaling (Snapshot gaps) | `scenario gaps` | Held through 200 kills |
| P72 | Shrinking from 3,000 executors to 300 in a minute evicts no version that a running request needs. A leaving executor finishes its requests. | requirements; scaling (Scale-down races) | `scenario shrink` | Held from 100 executors to 10 |
| P73 | Dead or frozen executors are replaced unasked, and a lost machine's executors start elsewhere. | contract; scaling | progress; *bad agents* | Held for dead and frozen executors, lost machines, and an agent that cannot start any. **Broken** before 9e98394 by [machines whose executors die or hang at their start](bugs/broken-agent-keeps-app-down.md). Since then an idle app has taken up to 15 s to wake beside two such, and 11 s once those that freeze at once were killed sooner |
| P74 | The platform serves 3,000 executor machines and 25 TB in 600 million keys. *The documents claim less: the model of traffic passes at 200 machines and fails at 1,000 and 3,500.* | requirements; scaling | *large map*, for the map's size alone | Not tried. A map with 3,000 machines, switched off, and 6,400 nearly empty ranges fits in etcd, and the cluster served through failovers with it |

## Security

| | Promise | Source | Checked by | Last seen |
|---|---|---|---|---|
| P75 | A caller without a key can only open connections and read `/health`. A wrong or revoked key, a forged token or bad JSON gets its status and applies nothing, during a fault too. *A gateway that is cut off has yet to hear of a revocation, and restoring etcd undoes one.* | SECURITY; guarantees (refusals) | refusals | Held. A review found that a gateway which was cut off took a key after its revocation had succeeded, which is [fixed](bugs/revocation-leaves-a-lease.md) |
| P76 | An app's key can call that app and nothing else: no other app, no deploy, no state, logs or keys. | SECURITY | apps, refusals; *sandbox* | Held |
| P77 | A function reaches only its own app's families: no files, network, environment or other apps. An executor maps only its own app's rows, read-only. A query cannot write. | SECURITY; contract | *sandbox* | Held |
| P78 | Without the cluster's certificates a process can neither join, read, write nor deploy (on many machines, or with `--tls`). | operating (Security) | *strangers* | Held |
| P79 | The console answers only on loopback and only with its key, cannot deploy, and its key can be revoked. | SECURITY; operating (Watching it) | *sandbox* | Held |
| P80 | Large, deep or ambiguous requests, slow clients, and floods of connections, requests or logs are bounded, and the cluster goes on serving. | SECURITY (What is bounded) | *settings flood, chunk line feed, hostile* | Held, over plain HTTP/1.1, also as a ledger's leader died |
| P81 | Endless loops, memory bombs, endless calls, waiting on nothing and huge reads or writes get 422 at the documented limits, and stop no other request. | contract; SECURITY; reference (Limits) | refusals (some limits); *memo spin, late family* | Held, as far as checked |
| P82 | Chosen ids can cost time but never a right answer. A token cannot ask for a time that never comes. | SECURITY | progress (colliding ids); *sandbox* | Held. With read errors, colliding ids cost the time under P49 |
