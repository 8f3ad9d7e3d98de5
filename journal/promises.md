# What Hence promises

Everything that the project's requirements, its interface's contract and its documents promise about correctness, durability, availability and security.
Independent checks make the list from those texts alone. Keep the numbers, and give a new promise the next one. Where the documents promise less than the requirements or the
README, the stronger version is listed, and the difference is in italics. Sources in lower case, other than the requirements and the contract, are in [`docs/`](../docs/README.md).
All assume [what no cluster could tell](../docs/guide/guarantees.md#what-no-cluster-could-tell), and some have a [known issue](../docs/known-issues.md).

**Checked by** names what tests a promise from outside, on real processes:

- Plain names are promises of [`hence-check`](../docs/internals/checking.md), and those "in quotes" are its faults.
- `name.rs` is a file of [end-to-end tests](../crates/hence/tests/end_to_end). These are listed only for P83 and later, and where a promise has changed with them.
- Names *in italics* are the independent checks' own scripts, which are not in this repository.
- "Nothing" means nothing from outside: the project's other tests may have it.

[The eleventh check](runs/promises-eleventh-check.md) has the latest verdict on each. For those that it did not try, see the [tenth](runs/promises-tenth-check.md), [ninth](runs/promises-ninth-check.md), [eighth](runs/promises-eighth-check.md), [seventh](runs/promises-seventh-check.md), [sixth](runs/promises-sixth-check.md),
[fifth](runs/promises-fifth-check.md), [fourth](runs/promises-fourth-check.md), [third](runs/promises-third-check.md), [second](runs/promises-second-check.md) and [first](runs/promises-after-the-fixes.md).
The first seven judged an earlier wording of P6, P7, P10, P12, P13, P22, P26, P31, P33, P41, P54, P59, P60 and P75, which this file has at 282b1eab.

## Durability

| | Promise | Source | Checked by |
|---|---|---|---|
| P1 | A write that got a 200 is on three synced disks in at least two failure domains. | requirements; README; guarantees (durability) | durability |
| P2 | An acknowledged write survives any two machine crashes, and the loss of any two disks or one zone's disks. *The documents add "before repair has finished".* | requirements; guarantees (durability) | durability; *attrition, five machines*; *pairs, storms* |
| P3 | No acknowledged write is lost when every process is killed or the power fails everywhere. There is no clean shutdown: any signal is safe. | guarantees; operating (Day to day) | durability; *blackouts, five machines* |
| P4 | `hence down` stops every process and keeps the data. After `hence up` on the same folder, data, apps, keys and tokens still work. | contract | *down and up* |
| P5 | A node started on whatever its folder holds (empty, old, torn, damaged), or one that joins under a known name, loses no acknowledged write. | contract; operating (On many machines) | durability; *five machines, monkey, namesakes, name taken back* |
| P6 | With more than two disks lost, Hence stops rather than guesses, if it can tell. Acknowledged writes are given up only by an operator's command that says which, and no running cluster ever shows a request in part. `hence ledger recover` refuses a ledger that has lost any of its history. | guarantees (Not promised); operating (A ledger that does not go on) | durability, "recover without a member", "lose every ledger"; `lost_ledgers.rs` |
| P7 | With `--recover-after-s`, two members on their own disks go on by themselves, as do most controllers and most members of etcd, and lose nothing if no disk ever goes back. A wiped disk does not count, one member alone waits, and the third may return at any time. | operating (Restarting without an operator) | `restarts.rs`, `controller_restarts.rs`; *recover after* |
| P8 | Damage to stores' disks costs only the ids that no replica can read. A read error that passes costs nothing, even on every replica at once. A lost id is never taken for an absent one. | guarantees (damage); operating (Scrubbing) | durability, "fail all stores' reads"; *read errors, bad sectors, last copy damaged* |
| P9 | Scrubs find and repair rot in ledgers and stores without an operator. A ledger never deletes a file that it could not read. | operating (Scrubbing) | *ledger rot, spares* |
| P10 | `hence storage recover` changes only ids with no good copy, and brings them back from the backup with every write while the cluster serves. What it cannot repair whole it refuses, and says why. | guarantees (restores); operating (Restoring from a backup) | durability, "empty every store, and repair from the backup"; `repairs.rs`, `lost_ids.rs` |
| P11 | Adding, draining, filling and removing storage, spares, and moves or splits of ranges lose nothing. Each range has three replicas, always in two zones. | operating (Day to day; Where ranges go) | durability; *drains, spares, attrition, monkey* |
| P12 | Emptying etcd, or restoring it from a snapshot of any age, undoes nothing: no write, deploy, key, revocation, import, setting or change of nodes. Nodes that run throughout go on serving, and none founds a new cluster over its disk. | operating (Restoring etcd) | durability, refusals, "restore etcd", "take etcd back", "empty etcd"; `registry.rs` |
| P13 | A node refuses a folder of another format and changes nothing in it. Builds that differ refuse each other. Data that 282b1eab or a later release stored opens whole, tokens included, unless a recovery was unfinished or an app was held: such a cluster is refused, unchanged. | operating (Versions); CHANGELOG | `formats.rs`, `builds.rs`, `stored/mod.rs` |
| P14 | A deploy or rollback that would lose data (a family's kind, a lower `keep`) or break retries (a guard, unless both are computed) is refused without `--allow-loss`, and code cannot get round that. | guide (What a deploy may not change) | *guard changed, kind changed, inner keep* |

## Causality and sessions

| | Promise | Source | Checked by |
|---|---|---|---|
| P15 | Once a client or request has seen a write, it never sees state that lacks a write that this depended on (what its request read, and what its session had seen or written). | requirements; guarantees (causality) | causality |
| P16 | Under any partition or fault, no answer is causally inconsistent: a fault costs time, never an answer. | requirements; README | causality; *role pauses, long pauses, councils* |
| P17 | A request's writes become visible all together or not at all. That includes work that it did not await, or else it is a 422. | contract; guarantees (atomicity) | atomicity; *unawaited* |
| P18 | All functions of a request read one snapshot plus the request's own writes, on whichever executors they run, and all run the code of one deploy. | requirements; guarantees (one snapshot) | one snapshot; `scenario rollout` |
| P19 | A callee sees its caller's writes so far, the caller sees the callee's once it returns, and the writes of a call that throws are dropped. | contract | one snapshot, atomicity |
| P20 | A session reads its own writes, through any gateway and executor. | requirements; guarantees (sessions) | sessions |
| P21 | A session's reads never go backwards, through any gateway and executor. | requirements; guarantees (sessions) | sessions |
| P22 | A token is on every 200 and 422, has at most 256 characters, replaces those sent, can be joined with others and handed over, and works however old it is. One from a history that was lost is refused (P87, P92). *So is one from before the last 1,024 restarts of everything.* | contract; guide (Late writes) | sessions, statuses; every longer script uses its first token again at the end |
| P23 | Apps share no state and no idempotency keys, but a token carries causes from one to another. | guarantees (apps) | apps |
| P24 | No request that begins after a barrier's 200 misses it, in any session, on either side of a partition. Calling a barrier makes the whole request one. | contract; guarantees (barriers) | barriers; *councils* |
| P25 | Mutations with the same guard run as if one at a time. Calling a guarded function without its guard throws. | contract; guarantees (guards) | guards |
| P26 | A memo gives exactly what running it in this request would give, after a barrier or an import too. Results that use time or chance, and errors, are not kept. | guide (Memos) | all of `hence-check` (half its reads); *memos* |
| P27 | `ctx.now()` is the same in all of a request's functions and within about a second of most machines' clocks. `ctx.uuid()` never repeats and cannot be guessed. | contract; guarantees (context) | context |

## Retries and statuses

| | Promise | Source | Checked by |
|---|---|---|---|
| P28 | Retried requests apply their writes exactly once, even if the function is random. *The documents limit this to the receipt's life (an hour), after which a key that is no UUIDv7 counts as new; the contract agrees.* | requirements; guarantees (exactly once) | exactly once; *pauses past receipts* |
| P29 | Every attempt with a key gets the first outcome, body included, with or without a token, for the receipt's life in elapsed time. | contract; guarantees (exactly once) | exactly once; every longer script uses its first key again at the end |
| P30 | After the receipt's life a UUIDv7 key gets 410, and is never applied again. | contract | exactly once, with `--receipt-life-s 90` |
| P31 | A key reused with other arguments, or for another function, gets 409 and applies nothing. A 409 means that the other arguments were applied. Arguments are compared as JSON values. *A key is scoped to its user and its guard's value.* | contract; guarantees (reused keys) | reused keys |
| P32 | A mutation without a key is applied at most once. | guarantees (refusals) | refusals |
| P33 | A 422 is never applied under its key. No fault of the platform is ever a 422, nor is a limit that was broken only because a cache was cold. Running out of the request's time is a 504. | contract; guide (Limits) | statuses, exactly once; `cold_calls.rs` |
| P34 | After 400, 401, 403, 404, 405, 409, 410, 413, 431 or 507, that attempt applied nothing. Errors are `application/problem+json` with `code`, `detail` and `retryable`. | contract; guide (Errors) | refusals, statuses |
| P35 | Wrong clocks never apply a write twice or lose one. A key dated as most clocks are is not refused, and mutations with other keys or none work in every case. | operating (Wall clocks); guarantees (statuses) | statuses, context; *clock glitch* |
| P36 | The client in `sdk/` reads its own writes and never goes back however many calls run at once, keeps its key and its user across retries, and says truly whether the writes were applied. | sdk/README | *client*; for the user, only `sdk/test` |

## Values

| | Promise | Source | Checked by |
|---|---|---|---|
| P37 | Registers and maps: the last write wins, in one order that all readers agree on and that respects causes. | contract; guarantees | register, map |
| P38 | Versions: all puts are kept until a put that saw them. | contract; guarantees | versions |
| P39 | A counter is the sum of all adds, and a max the highest value raised. | contract; guarantees | counter, max |
| P40 | Sets: an add wins over any remove that did not see it. | contract; guarantees | set |
| P41 | With `onlySeen`, a remove or a put overrules only what the client's token had seen. If the token is too old to tell, the call gets `400 token_too_old` and applies nothing. | guide (Late writes) | late writes; nothing for `token_too_old` |
| P42 | Feeds keep all entries up to `keep`, in one order that respects causes. `mergeNewest` gives the greatest distinct entries. | contract; guide (Merging feeds) | feed; *merge repeats, merge imported* |
| P43 | The same holds of sets, maps and feeds of any size. Pages come in the order of UTF-8 bytes, `after` is exclusive, `getMany` and `hasMany` answer in the order asked, `null` is a value, and values read are frozen. | contract; guarantees (large values) | large values; *huge key* |
| P44 | Murmurline: one user for a handle; no reply before its post and nothing `missing`; no post after its hide or block was answered. | requirements; contract (Murmurline) | `hence bench` |

## Imports

| | Promise | Source | Checked by |
|---|---|---|---|
| P45 | An import replaces the keys that it names whole, at one moment, in caches and memos too, and leaves all others alone. Importing twice counts nothing twice. | importing | imports; *monkey, five machines, node pauses* |
| P46 | When the command exits with 0, every replica has the data on disk and no later request misses it. One that is unfinished or given up never shows. | importing | imports |
| P47 | A write saved after an import's moment applies on top of it, and a remove or put that did not see the import does not undo it. | importing | imports |
| P48 | An import can be stopped and resumed, refuses other input, rides out the failure of any node, can come from many commands or a pipe (exit 75), and with `--name` is done once. | importing | imports (nodes' failures); *imports* |

## Convergence and repair

| | Promise | Source | Checked by |
|---|---|---|---|
| P49 | Concurrent writes merge to identical values everywhere within 10 s of healing. *The documents add that refilling a large disk takes as long as copying it.* | requirements; guarantees (convergence) | convergence; all the longer scripts |
| P50 | On a small cluster a dead executor is replaced and two wiped nodes are whole within 30 s, and `scale` takes effect within 60 s. | contract | convergence, progress; *repairs* |
| P51 | `hence verify` exits 0 only if every key and ledger has all its copies and they are identical, and it works under load. | contract; operating (Verifying) | convergence, which trusts it |
| P52 | A store that has been down for `--repair-after-s` has its ranges copied elsewhere, and a ledger replaces a lost member, without an operator. | operating (Where ranges go; When something is wrong) | convergence; *attrition* |
| P53 | Deleted and overwritten data leaves every store's and ledger's files within `--purge-after-s`. | operating (Deleted data) | *purge* |

## Availability

| | Promise | Source | Checked by |
|---|---|---|---|
| P54 | The README's five promises hold, and faults cost only time, through the loss of any two machines or one failure domain. *The guarantees narrow this: service needs five controllers and five members of etcd, most of each admitted (P84), three storage nodes left in two zones, and in each ledger a member that has not restarted, or all three. So by default a restart of everything with one machine gone serves nothing until an operator acts.* | README; guarantees (progress) | progress; *attrition, blackouts* |
| P55 | Reads and writes go on while any two machines, or one zone, are cut off, frozen or slow. No request waits 15 s. | guarantees (progress) | progress; *long pauses, node pauses, slow links, slow cores, partial cuts* |
| P56 | Writes resume within 1 s (median) and 1.5 s (p99) of the failure of a ledger's member. Executors' deaths fail no request. | guarantees (Measured outages); scaling | `scenario failover`, `scenario gaps`; `hence-check` only prints it |
| P57 | Service returns by itself once a fault has healed, and nothing stays stuck. Where an operator is needed, `hence status` says what the cluster waits for, and the remedy in the operator's guide works. | operating (When something is wrong) | progress; all the longer scripts |
| P58 | With most of etcd down, requests go on, nodes can start and commands work, unless a ledger must change members. | operating; guarantees (Not promised) | progress; *role pauses* |
| P59 | A member of etcd that has lost its disk, or is on an image from before it was replaced, enters as a new member by itself. The registry does not fill up, and a NOSPACE alarm is cleared. | operating (Room in the registry; Restarting or replacing a member of etcd) | progress, "wipe two disks of etcd"; `etcd_restarts.rs`; *many deploys, alarm* |
| P60 | A cluster can be restarted under load a zone at a time: `hence verify` passes only once the controllers and members of etcd that restarted are admitted. Settings can be changed while it runs, all but the lease. | operating (Day to day; Verifying; Settings) | `controller_restarts.rs`, `registry.rs`; *settings, down and up* |
| P61 | A drain finishes and fails no request, and the drained nodes can then be stopped. Draining stores take ranges again while failures leave too few others. A node that has gone for good can be removed. | operating (Day to day); scaling (Storage) | progress; *drains, attrition* |
| P62 | Spares are brought in when disks or load call for it, or to make up for a lost machine, and are let go again. | operating (Where ranges go; Disk space) | *spares* |
| P63 | A full cluster answers reads and retries of saved mutations, accepts deletes, refuses the rest with 507, and recovers by itself once there is room. No node stops for lack of space, and overwrites alone do not fill a disk. | operating (Disk space; Deleted data) | progress; *full disks, overwrites, big delete, import too big* |
| P64 | A deploy or a rollback fails no request. | guide (Commands) | statuses; `scenario rollout` |
| P65 | A cache keeps its keys and goes on serving when it changes relay. If all of a shard's relays fail, others stand in. | operating (The machine's cache); scaling | *large cache*; *settings (shards)* |
| P66 | Overload is refused with 429, a client that keeps trying gets its turn, a flood of one function waits behind itself, and background work never starves. | flow-control; operating (Background work) | progress, under overload; *floods* |
| P67 | A request ends within its limit (30 s, or `Hence-Timeout`), with an answer or a 504. | contract; flow-control | statuses, progress |
| P68 | `/health` is 200 only while the gateway can start calls; `/health/live` and `/health/ready` tell a stuck or waiting role. The gateways' URLs never change. | operating (Watching it); contract | *health* |

## Scale

| | Promise | Source | Checked by |
|---|---|---|---|
| P69 | Executors scale from zero to thousands and back. A call wakes an app from zero, load adds executors, and `--max 0` refuses calls as retryable. | requirements; contract; scaling | *from zero*; `scenario wake`, `scenario evening` |
| P70 | Metadata does not grow with the number of executors that have come and gone. | requirements; scaling (Metadata bloat) | `scenario bloat` |
| P71 | A ten-function request whose executor dies finds its versions elsewhere or fails cleanly. | requirements; scaling (Snapshot gaps) | `scenario gaps` |
| P72 | Shrinking from 3,000 executors to 300 in a minute evicts no version that a running request needs. A leaving executor finishes its requests. | requirements; scaling (Scale-down races) | `scenario shrink` |
| P73 | Dead or frozen executors are replaced unasked, and a lost machine's executors start elsewhere. | contract; scaling | progress; *bad agents* |
| P74 | The platform serves 3,000 executor machines and 25 TB in 600 million keys. *The documents claim less: the model of traffic passes at 1,000 machines, and has not been run to its end at 3,500.* | requirements; scaling | *large map*, for the map's size alone |

## Security

| | Promise | Source | Checked by |
|---|---|---|---|
| P75 | A caller without a key can only open connections, read `/health` and call what the app has opened to it (P99). A wrong or revoked key, a forged token or bad JSON gets its status and applies nothing, during a fault too. Once a revocation has succeeded, no gateway takes that key. | SECURITY; guarantees (refusals) | refusals |
| P76 | An app's key can call that app and nothing else: no other app, no deploy, no state, logs or keys. | SECURITY | apps, refusals; *sandbox* |
| P77 | A function reaches only its own app's families and secrets: no files, network, environment or other apps. An executor maps only its own app's rows, read-only, and its own app's memos. A query cannot write. | SECURITY; contract | *sandbox* |
| P78 | Without the cluster's certificates a process can neither join, read, write nor deploy (on many machines, or with `--tls`). | operating (Security) | *strangers* |
| P79 | The console answers only on loopback and only with its key, cannot deploy, and its key can be revoked. | SECURITY; operating (Watching it) | *sandbox* |
| P80 | Large, deep or ambiguous requests, slow clients, and floods of connections, requests or logs are bounded, and the cluster goes on serving. | SECURITY (What is bounded) | *settings flood, chunk line feed, hostile* |
| P81 | Endless loops, memory bombs, endless calls, waiting on nothing and huge reads or writes get 422 at the documented limits, and stop no other request. | contract; SECURITY; guide (Limits) | refusals (some limits); *memo spin, late family* |
| P82 | Chosen ids can cost time but never a right answer. A token cannot ask for a time that never comes. | SECURITY | progress (colliding ids); *sandbox* |

## Old disks and lost histories

| | Promise | Source | Checked by |
|---|---|---|---|
| P83 | Any two of five machines may return from old images, even during a partition and with an etcd that Hence does not run. The cluster does not fork, and the side that is behind serves nothing. *Not with `--recover-after-s`.* | operating (Old images of disks) | durability, barriers, "return from an image across a cut", "return from images as cuts shift"; `old_images.rs`, `etcd_restarts.rs` |
| P84 | A controller or a member of etcd that has restarted counts only once it is admitted. It needs no operator while a majority serves without it, or once all the others have answered. Admitting a controller needs no etcd. | operating (Restarting without an operator; Restarting or replacing a member of etcd) | progress, "return from an image, one machine off", "restart all, two from images"; `etcd_restarts.rs`, `controller_restarts.rs` |
| P85 | Otherwise it waits, `hence status` says for whom, and `hence ledger recover` releases it. Those released go on from the newest map or log among them. | The same | "restart all but one, one from an image"; the same files |
| P86 | A clone, or a false `--take-over`, of fewer than half the controllers lets no barrier be missed. | guarantees (What no cluster could tell) | barriers, "replace a cut-off node by name"; nothing for a clone at the same address |
| P87 | After the whole cluster has gone back to images, a token from the lost history gets `400 lost_history` and applies nothing, however much later. The client reports that, and then begins a new session. A storage node from that history stops the cluster, and keeps its files. *A token that only read, within about half a second of the images, is served.* | guarantees (What no cluster could tell) | `lost_history.rs` |
| P88 | A command whose edit times out says `outcome unknown`. That edit never undoes a later one. | guarantees (What no cluster could tell) | `identity.rs`, for the message alone |

## Backups, restores and lost data

| | Promise | Source | Checked by |
|---|---|---|---|
| P89 | Once `hence backup start` has returned, the backup can be restored from. It stays about a second behind, through failovers and the death of its writer. | operating (Backups) | restores, "kill everything, and restore the backup elsewhere"; `backups.rs` |
| P90 | A backup's folder that is slow, full or away never stops the cluster, and `hence status` warns of it. No moment is lost while the ledgers can hold their logs. Deleted data leaves a running backup after about `--keep-s` and `--renew-s`. | operating (Backups) | `backups.rs` |
| P91 | `hence restore` makes a cluster of any size, and needs nothing of the old one. It has one causal snapshot of whole requests, with all that was acknowledged by its date, and that moment's apps, keys and settings. One that is interrupted serves nothing until it is run again. | guarantees (restores); operating (Restoring from a backup) | restores; `restores.rs` |
| P92 | In a restored cluster, the retry of a request in the snapshot gets its first outcome or 410, and that of a later one is applied once. An import is there whole, or not at all. The old cluster's tokens, nodes and folders are refused. | operating (Restoring from a backup) | "kill everything, and restore the backup elsewhere"; `restores.rs`; nothing for old nodes and folders |
| P93 | A backup's file that is missing, changed or another backup's is named, by `hence backup verify` and by a restore, which then makes no cluster. A cluster that has gone back in time adds nothing to its backup, nor does a copy of a local cluster's folder. *The documents limit both.* | operating (Backups) | `backups.rs`, `restores.rs`, `stored/backup.rs` |
| P94 | `hence storage delete` deletes only what it is given, and only if no store can read that after all have tried again. It is one write and a barrier, and stores keep the files. | operating (Keys with no good copy) | "lose an id on every replica"; `lost_ids.rs` |
| P95 | `hence export --offline` changes no file. With one sound copy of each range and ledger it loses nothing, and otherwise names what is lost or may be partial. The cluster that imports it refuses old tokens, and gives 410 to UUIDv7 keys from before it. | operating (Going on without a backup) | `offline_export.rs`, `exported_keys.rs` |
| P160 | P89 to P93 hold of a backup in a bucket, whose server may be slow, away, or lose its answers. Its keys are in no output, log or backup. A server that ignores `If-None-Match` is refused. | operating (Backups) | `buckets.rs` |
| P161 | A clone adds nothing to a backup that has gone on since its disks were copied. *One that starts first may take it, unless it is a local cluster on a machine with other ids.* | operating (Backups) | `clones.rs` |
| P162 | `hence export` gives every key of an app at one snapshot, with all that was acknowledged before it began, or else nothing. | operating (Exporting an app) | "export and delete an app as stores are killed", with no writes to that app; `online_export.rs`; from inside, `--focus backups` |
| P163 | `hence upgrade` stops nothing unless the new build opens every folder and loads every app. No client that retries gets a failure, and tokens and idempotency keys stay good. | operating (Upgrading) | `upgrades.rs` and "upgrade every machine", both from a build to itself unless `HENCE_TEST_OLD_PROGRAM` is set for the first |
| P164 | Once `hence delete` has exited with 0, no gateway serves the app, a new one of its name or the family declared again starts empty, and the bytes go within `--purge-after-s`. It clears nothing else. The family's expiries go too, and a write or a clear that was held up throughout is refused. Other families' expiries do not wait for it. | operating (Deleting an app or a family) | "export and delete an app as stores are killed", for one key of the successor; `deleted_apps.rs`; a held-up clear only from inside, in the ledger's `deletions.rs` |
| P165 | P89 holds though storage nodes cannot reach the backup, or hang on it. P91 holds of a restore in parts, which serves nothing until every part of one date is there. | operating (Backups; Restoring from a backup) | `shared_backups.rs` |
| P166 | A deletion that is interrupted goes on when it is run again, after a restore too. Until then `hence status` warns, and no deploy can use the name or the family. No old request reaches the app's successor. | operating (Deleting an app or a family) | `deleted_apps.rs`; nothing for the warning, or for a call that a frozen machine holds throughout |
| P167 | An export replaces no file, has only its own app's keys, and is for its owner alone. Stores let go of its snapshot once it has been paused for 30 s. | operating (Exporting an app) | `online_export.rs`; nothing for the owner or the pause |
| P168 | Once the program has been replaced on disk, running nodes and the executors that they start stay on the old build. | operating (Upgrading) | `builds.rs` |
| P169 | A backup to a bucket uses no profile, metadata service or proxy, checks the server's certificate, and takes plain HTTP only for private addresses. | operating (Backups) | `buckets.rs`, for an endpoint with no scheme; nothing over HTTPS |
| P96 | A read error decides nothing. No row or ledger's file is dropped, or set aside for good, until it has been copied elsewhere, even on a crowded disk. A ledger whose members all fail to read goes on by itself once one can. What cannot be decoded never passes for absent. | operating (Scrubbing; A ledger's damaged files); CHANGELOG | durability, "fail all stores' reads", "fail all ledgers' reads"; `ledger_disks.rs`, `store_files.rs`; nothing for a crowded disk |

## Isolation of calls

| | Promise | Source | Checked by |
|---|---|---|---|
| P97 | Each call, and each run of a memo, sees the app's top level as the deploy left it. What it changes there is its own, and is gone when it ends. | contract; guide (A module's variables); SECURITY | *module state*; from inside, `scripts/audit` |
| P98 | A method or the client throws on an option that it does not know, and a deploy fails on a `tsconfig.json` or `package.json` that it cannot read. Neither goes on with another meaning. | CHANGELOG | *unknown options, unread config* |
| P175 | Calls to an app whose code no longer loads get `503 broken_code`, and apply nothing. | guide (Errors) | `deploys.rs` |

## Users and secrets

`hence-check` has users throughout its faults, but no secrets. Those meet only the kills in `users/faults.rs`: no partition, wrong clock, old disk or restored etcd.

| | Promise | Source | Checked by |
|---|---|---|---|
| P99 | A function runs only for the callers that its `access` names, and by default only for the app's key. Only that key can send `Hence-User`. A bad credential is a 401, even at a function that is open to anyone. | guide (Users) | `users/access.rs` |
| P100 | A JWT is taken only with a good signature by one of the app's present keys, the right `iss` and `aud`, and within its dates, however often it was taken before. A 401 says why. | guide (Users) | users and `users/access.rs`, for EdDSA keys and `exp`; the rest from inside, in the `jwt` crate |
| P101 | Once `hence auth` has succeeded, no gateway takes any other key, even one that was frozen. Keys at a URL are followed, with a controller down too, and the last ones stay while it cannot be read. | guide (Users) | users, in "rotate users' keys"; `users/faults.rs`, `users/rotation.rs` |
| P102 | `ctx.user` is the request's own user in all its calls, on any executor. A memo sees no user and no secret. | guide (Users; Secrets) | users; `users/access.rs`, `users/faults.rs` |
| P103 | Nobody gets another user's outcome, or a 409 for another's key. A retry with a renewed JWT gets the first outcome. *Callers with no credential share their keys, as do the holders of the app's key.* | guide (Users); SECURITY | users; `users/access.rs`, `users/faults.rs` |
| P104 | One user's flood of a function holds up another user by 16 calls at most, and gets no other user refused. Its excess gets `429 too_many_calls` after 5 s or past 8 MiB. *Callers with no credential count as one user, and each gateway counts by itself.* | guide (Users); flow control | Nothing; from inside, the gateway's `fairness.rs` |
| P105 | A function's body sees only what its `args` has passed, as a callee too. What that refuses is a 422 with the issues. | guide (Functions) | `users/functions.rs` |
| P106 | An `AppError` is a 422 whose `data` every retry gets. A caller without the app's key sees no other error's message or line. | guide (Errors) | `users/functions.rs`, `users/secrets.rs` |
| P107 | Guards with one name and value exclude each other, whether that is an argument, the user or computed. A request is applied once even if its computed value changes between attempts, or its function is removed. *If a deploy changes how a value is computed, requests under the old one do not wait for those under the new.* | guide (Functions) | `users/functions.rs`, `users/faults.rs`, `busy_guards.rs` |
| P108 | A request that begins after `hence secret` has succeeded gets that value, in all its calls. No command, log, status or trace prints one. *Only whole values of four bytes or more are struck from what functions log and throw. What a function returns, stores or gives an `AppError` is printed as it is.* | guide (Secrets) | `users/secrets.rs`, `users/faults.rs`; nothing for traces |
| P109 | Secrets and the settings of `hence auth` outlast a rollback, a restart and a restore. | guide (Secrets); operating (Restoring from a backup) | `users/secrets.rs` |

## Jobs and timers

`hence-check` schedules jobs throughout its faults, and has a timer, but never pauses. "The simulation" is `--focus jobs`.

| | Promise | Source | Checked by |
|---|---|---|---|
| P110 | A job exists just if its request's writes do: once after any number of retries, and never after a 422 or from a callee that threw. | guide (Jobs and timers) | jobs; the simulation; `jobs.rs` |
| P111 | A job's writes apply exactly once, through every fault that a write outlives. It wakes an app that has no executors. | The same; guarantees (jobs) | The same; only `jobs.rs` for waking |
| P112 | A job sees all that its request saw and wrote, and has its `ctx.user`. Whoever sees its writes sees that request's. Its `ctx.now()` is at least `at`. | The same | The same; only `jobs.rs`, with no fault, for the user |
| P113 | A job takes turns on its function's guard, even if a deploy has changed that. | The same | `jobs.rs`, `busy_guards.rs`; only the simulation for a deploy |
| P114 | A timer's writes apply at most once in each period, and missed periods give one run. A `cron` does not run for a time before its pattern was deployed. | The same | `jobs.rs`, through one restart; the simulation, for `every` |
| P115 | A job that throws, or uses up a request's time, is tried ten times, 1, 2, 4… s apart, and is then kept until it is retried or discarded. A fault of the platform is no try. | The same | `jobs.rs`, for the tenth try and after; from inside, `jobs/src/steps.rs` for the waits and the simulation for faults |
| P116 | No job or timer starts after `hence jobs --pause` has returned, but for those that executors had been given. A restored cluster has the jobs of its snapshot, paused. | The same; operating (Restoring) | `jobs.rs`, with no fault; from inside, the gateway's `jobs.rs` for a lapsed lease and the simulation for restores |
| P117 | A busy executor gives jobs a tenth of its time. | guide (Jobs and timers) | `scenario jobs`; from inside, `executor/src/run_queue.rs` |
| P118 | An export has an app's jobs. An import takes them only into a stopped app that has none and has never run one, so none is lost or runs twice. After a restart or a restore, the app must also have no data. | operating (Going on without a backup) | `jobs.rs` |

## Erasing, and requests to the outside

`hence-check` does all of these throughout its faults. "The simulation" is `--focus clears` for the first three, and `--focus sends` for the rest.

| | Promise | Source | Checked by |
|---|---|---|---|
| P150 | A clear makes a key of any kind as if never written. It wipes all that its request saw, no write that saw it, and a concurrent one for everyone or for nobody. | guide (Families); guarantees (clears) | clears, for a set; the simulation; `clears.rs` |
| P151 | It is one small write at any size, and is taken on full disks. The data and the id leave every disk within `--purge-after-s`. | The same; operating (Deleted data) | `clears.rs`, with no fault; `scenario erasing` |
| P152 | A page in reverse has just what the pages forwards have. `below` gives only entries that rank lower. | guide (Families) | The simulation and `clears.rs`; only from inside for `below`, `runtime/tests/merging.rs` |
| P153 | An expiry clears its key once, however often it was asked for, and not before its date. Until then the key reads as before. | The same; guarantees (clears) | clears, that it happens; the simulation and `jobs.rs`, that it does once; only `clears.rs` for the date |
| P154 | A request is sent at least once, always under one key, and never for a run that did not count. | guide (Jobs and timers); guarantees (sends) | sends; the simulation; `sends.rs` |
| P155 | No call that begins after it has been received misses its cause. | The same | The same |
| P156 | `then` runs exactly once, with the last response. | The same | The same; only `sends.rs` for the tenth try |
| P157 | It goes only to an origin that is allowed when it leaves. No redirect is followed. | The same | `sends.rs`, with no fault |
| P158 | Its secrets are filled in as it leaves, and are neither stored with it nor printed. | The same | `sends.rs`, for the logs |
| P159 | `hence each` runs its function once for each id, loses no edit under the same guard, and exits 0 only when all have run. | The same | Only `migrations.rs`, through one round of deaths |
| P170 | A try waits 10 s, and checks the server's certificate. A request that a dead gateway had in hand is sent again 30 s after it was taken. | The same | sends and `sends.rs`, that it is sent again; nothing for the times, or over HTTPS |
| P171 | No expiry or request starts after `hence jobs --pause` has returned. Neither another date nor a plain clear cancels an expiry. | The same; guide (Families) | `clears.rs` and `sends.rs`, with no fault; nothing for cancelling |
| P174 | A clear whose options have no date throws, and erases nothing. | guide (Families) | `clears.rs` |

## Live queries

`hence-check` has watchers throughout its faults. "The simulation" is `--focus watches`.

| | Promise | Source | Checked by |
|---|---|---|---|
| P140 | A call with `Hence-Unless` is answered once its outcome differs, however it read the key, and with 204 when its time is up. States may be skipped, but never the last. | guide (Live queries); guarantees (live queries) | live queries; the simulation; `live_queries.rs` |
| P141 | After each delivery, a client's latest results are all true of one snapshot and one version of the code. | The same | The same |
| P142 | They never go back, hold the client's own writes, and miss no barrier that was answered before their run began. | The same | live queries; the simulation; the client's own tests, against stand-ins |
| P143 | A wait outlasts dead executors, an app with none, and a change of relay. A deploy, a new secret or an import wakes it. | guide (Live queries) | live queries; the simulation; `live_queries.rs`; nothing for secrets |
| P144 | A gateway with no lease, or whose cache is stuck, ends its waits with 503 within 5 s. | The same | `live_queries.rs` and the simulation, neither for the time |
| P145 | A wait ends with 401 once its credential has expired or been revoked. Each query of a batch has its own `access`. | The same | `users/live_queries.rs` |
| P146 | An idle wait runs nothing. Woken ones run at most four times a second, and take at most a quarter of the executors' time. | The same | `live_queries.rs` and `scenario watches` for the first; from inside, `gateway/src/live/quota.rs` |
| P147 | What is past a limit is refused with its code, and a digest is the same at every gateway. | The same | `live_queries.rs`; memory only from inside; nothing for `results_too_large` |
| P148 | Waits work from any origin and behind the shipped HAProxy, and end when their clients have gone. | The same | `balancer.rs`; Murmurline's page in a browser |
| P149 | A query of a batch that read too many keys is tried again every 5 s. A batch whose client has hung up runs for only 150 ms more. | The same | `live_queries.rs` for the first; from inside, the gateway's `batches.rs` |

## Added ledgers

`hence-check run --growing` adds one as each fault begins. "The simulation" is `--focus growth`.

| | Promise | Source | Checked by |
|---|---|---|---|
| P130 | Ledgers can be added under load, and none stops. Every promise holds meanwhile: a retry counts once though its key has moved, and a guard that has moved still excludes. | operating (Adding ledgers) | All of `hence-check`, with `--growing` and in the three "add ledgers" faults; the simulation; `added_ledgers.rs` |
| P131 | If etcd, the controllers or a ledger fails half-way, calls are served as they would otherwise be, and the rest follows when it returns. The command can be given again. *A new ledger waits while three ledger nodes in two zones are down.* | The same | The same. `hence-check` always gives the command again, so it does not show that the rest follows unasked |
| P132 | Tokens, the backup and its earlier moments stay valid, and a restore has the ledgers of its moment. | The same | sessions; restores, with `--growing`; `added_ledgers.rs`, `shared_backups.rs` |
| P133 | A minute of more than `--ledger-writes` adds ledgers unasked, up to one for three storage machines. | The same | `added_ledgers.rs`, with no fault |
| P134 | If etcd and the controllers go back to before ledgers were added, no write is lost, and `hence ledger recover` brings them back. | The same | `added_ledgers.rs` |

## Many gateways and shards

| | Promise | Source | Checked by |
|---|---|---|---|
| P135 | P24 holds though gateways carry each other's floors, as five or more do. If they cannot reach each other, barriers take up to a second longer. | scaling (Barriers in a fleet) | barriers, with `--gateways 5` or more, in "part gateways under barriers" too; `--focus barriers`; nothing for the second |
| P136 | A gateway that carries its machine's heartbeats and is stuck takes neither its agent nor its cache out of service. | scaling | progress, with `--colocated --gateways 12`, whose faults hit whole nodes; a gateway alone only from inside, in `scaling/carriers.rs` |
| P137 | A node that is sent changes of the map as patches comes to have the same map, whatever it had before. | scaling; rules (771) | progress and convergence, in the faults with old images; from inside, the controllers' `patches.rs` |
| P138 | If a relay dies, its caches list only that shard's keys to the next. The number of shards can change under load. | scaling | "kill shards' relays under large caches", "stall shards' sender threads" and "change the shards' number" judge only answers and progress |
| P139 | With over 40 nodes, `hence status` and the console still name the first that are down or stuck, and `--all` lists everything. | operating (Watching it) | Nothing; from inside, `commands/overview.rs` |

## Busy guards, copies and slow machines

| | Promise | Source | Checked by |
|---|---|---|---|
| P119 | Calls on a busy value of a guard each see all before them, and none is answered until those and it are saved. Only one run of each counts. | guide (Functions) | guards; `busy_guards.rs` |
| P120 | A busy value's queue holds up no other value, and its excess gets 429. A request or a job that has lost races for 250 ms is given a turn. | guide (Functions) | Nothing; `scenario guard` only prints the other values' latency |
| P121 | At most two copies of a call run at a time at one gateway. Each copy of a mutation gets the first outcome, and a token that holds it. Each copy of a query has a run of its own. | flow-control; guide (HTTP) | exactly once, sessions; `copies.rs`; queries only from inside |
| P122 | A relay, ledger's member, store or serving machine that is much slower than its fellows is left with no operator, and used again 30 s after it was last found slow. A ledger node that relapses stays out for up to four minutes. | operating (Slow machines) | `scenario slowness` only prints its effect; "throttle a ledger's leader" and "throttle a ledger's backup" judge only answers and progress |
| P123 | Load, a single pause, or slowness that most share has nobody left. If every disk stalls, nothing fails over, and writes go on when the disks do. | operating (Slow machines) | progress, "stall every disk", for the writes; the rest from inside, in the ledger's `detector.rs` and `slow_syncs.rs` and the simulation |
| P172 | A ledger that saves 4,000 writes a second moves to a leader of its own within seconds of a failover, and waits 300 ms for a late member, but not twice in a row. Every other promise holds meanwhile. | operating (Slow machines) | The "load ledgers" faults judge only answers and progress; the rest from inside, in the ledger's `fleet.rs` |
| P173 | A flooded store reads on its other cores too, and gives the same answers. | ARCHITECTURE; rules (910) | The "flood stores" faults |

## Caches, memos and the web's globals

| | Promise | Source | Checked by |
|---|---|---|---|
| P124 | An import empties only its own app's caches. | importing | `caches.rs` |
| P125 | P26 holds of a count that is replaced in a result with no run, and of results that a machine's executors share, even if one dies while it writes. | guide (Memos) | imports; `memos.rs`; from inside, the runtime's `holes.rs` |
| P126 | The web's globals answer as Node's do, but for the differences listed. `crypto`'s random values never repeat between calls, and a memo that uses them is not kept. Over 10,000 rounds of PBKDF2 hold up only other long calls. | guide (Differences from Node) | Nothing; from inside, the runtime's `web.rs` and the bundler's `packages/web` |
| P127 | A file whose top-level counter or generator a mutation moves on is named once in `hence logs`. *Every call still gets the same values from it (P97).* | guide (A module's variables) | Nothing; from inside, the runtime's `isolation.rs` |
| P128 | Forged JWTs reach neither an executor nor the issuer, and push no good token out of a gateway's memory. | SECURITY (What is bounded) | Nothing |

## The npm package

Its tests are in [`package.test.mjs`](../sdk/npm/test/package.test.mjs).

| | Promise | Source | Checked by |
|---|---|---|---|
| P176 | The package needs only Node, and has no dependencies or install script. Exit statuses and signals pass through its launcher. A machine that cannot run it is told what it lacks. | guide (Installing) | Its tests, on one kind of machine |
| P177 | Test clusters can run side by side, and each is removed when its test's process ends, even by `SIGKILL`. | guide (Testing an app) | Its tests |
