# What the fixes cost

Reviews of b050f8b reproduced about a hundred bugs, and later checks found more. Each has a file in [`journal/bugs/`](../bugs), which says what its own fix cost. This page adds them up.

## Speed

b050f8b and 4a9e009 took turns, three times each, on a machine of 32 cores that ran nothing else:

```sh
scripts/measure -- --users 25000 --posts 4 --rate 16000
```

| | b050f8b | 4a9e009 | Medians |
|---|--:|--:|--:|
| CPU for a request, µs | 151, 163, 170 | 171, 194, 182 | +12% |
| Of that, in executors | 57, 61, 64 | 69, 77, 73 | +19% |
| Reads' p99, ms | 3.06, 3.10, 3.13 | 3.49, 3.31, 3.42 | +10% |
| Writes' p99, ms | 13.44, 13.70, 13.95 | 14.14, 14.40, 14.08 | +3% |
| Barriers' p99, ms | 19.71, 19.45, 19.71 | 23.68, 19.71, 19.84 | +1% |
| Memory, MB | 777, 720, 748 | 793, 877, 813 | +9% |

The figures are rough: the three pairs differ by 13%, 19% and 7% in CPU. The same comparison gave +19% for 4e718ec, +12% for 858d515 and +9% for 7cd04be, which had fewer of the fixes.
The few fixes after 4a9e009 were not measured.

No run had a wrong answer or a refusal. A local cluster now uses TLS between its nodes, tables of ids use a keyed hash, and executors watch what memos can
reach; their shares were not measured apart. Nor were the top rate, cold data, or separate machines.

### Calls that are slower

| Calls | Cost | Why |
|---|---|---|
| Those that meet at a module's lock, queue or loader, or leave their `ctx` in one | Each runs again in an engine of its own, and evicts those beside it | [Locks](../bugs/requests-meet-in-a-module.md), [queues](../bugs/callback-in-a-modules-queue.md), [memos](../bugs/memo-waits-for-a-modules-lock.md) |
| Those on a guard that 100 clients fight over | A third to a half as many are served, as slow ones now get turns | [Guards](../bugs/slow-guarded-call-starves.md) |
| One that breaks a limit after it has missed the cache | It is run again, so an endless loop of cold reads takes up to 15 s to get its 422 | [Reruns](../bugs/reruns-prolong-runaways.md) |
| A memo that compiles code in every run | It is never kept | [Memos](../bugs/memo-leaks-module-variable.md) |
| A read of over 256 keys from one store | Up to two thirds of it cross zones | [Long reads](../bugs/retries-starve-a-large-read.md) |
| A read of a value of 27 to 32 MiB | It always goes to a store, and six readers of one 30 MB feed got 42 answers in 10 s, against 685 | [Large values](../bugs/readable-only-when-cached.md) |
| Callees that wait together, if one's read is too large | Up to log n more reads among n of them, for each that fails | [Callees](../bugs/too-large-read-of-a-callee.md) |
| Cold reads beside a call that is to run again | They wait for all that it lacks too | [Removes](../bugs/removes-beside-a-read-are-skipped.md) |
| One that misses on a set or map that it has written | After several misses it holds an index of its writes to that key | [Cold loops](../bugs/cold-loop-of-reads-and-writes.md), [indexes](../bugs/callees-index-their-sessions-writes.md) |
| The first to `require` an ES module that the top level does not | The module runs in that call, and on its bill | [Modules](../bugs/required-module-runs-early.md) |
| Appends to a feed after a failed deploy that raised its `keep` | One more trip each | [Feeds](../bugs/restored-registry-destroys-feed.md) |
| Murmurline's `archive` | Two more reads | [Archives](../bugs/archive-pins-timelines.md) |

These were not measured: each controller [syncs a small file](../bugs/recovery-stamps-into-the-past.md) once a second, a ledger [reads a damaged extent again](../bugs/hole-takes-in-sound-batches.md),
and HAProxy has [two more rules](../bugs/balancers-refusals-lack-cors.md) for each response.

## Availability

### New waits

| What waits | For | Why |
|---|---|---|
| A new etcd | All its members to be up once | [Empty disks](../bugs/blank-etcd-members-vote.md) |
| A new cluster whose controllers are wiped before its ledgers are founded | An operator | [Foundings](../bugs/early-snapshot-founds-again.md) |
| A ledger whose three members have all restarted | Silent nodes, for some seconds, and an operator if they may know of a later epoch | [Old images](../bugs/old-disk-images-vote.md), [restores](../bugs/restored-registry-empties-ledger.md) |
| A controller that moves to another address | A majority without it to know. With two of five down, that takes one of them or `--take-over` | [Controllers](../bugs/replaced-controller-misses-barrier.md) |
| A failover whose first choices lack room | The other nodes' answers, 60 ms at most | [Newcomers](../bugs/move-fills-the-newcomer.md) |
| A former member that keeps failing, before it is taken back | 2 s, doubled after each failure | [Members](../bugs/flapping-member-is-taken-back-for-ever.md) |
| A deploy of an app with feeds, and a rollback that may raise a `keep` | Every ledger's leader, or a backup to stop it. It may fail while all of a ledger's members are down | [Old code](../bugs/old-code-cuts-a-feed.md), [dead leaders](../bugs/deploy-waits-for-a-dead-leader.md) |
| The commit of an import that began over a receipt's life ago | A store that has voted, has a whole range and follows the ledgers | [Repeats](../bugs/discard-takes-a-repeat-for-an-import.md) |
| The abort of an import | A heartbeat or two. It fails after 10 s | [Aborts](../bugs/abort-after-a-restore-spoils-every-range.md) |
| A resumed import, if stores are at different positions | Its files to be read once more, or a pipe to reach the furthest | [Resuming](../bugs/other-input-spoils-a-resume.md) |
| The next 429 of a client that has been refused for over 300 ms | Up to a tenth of that time | [Retries](../bugs/senior-retries-refused.md) |
| Code that raises a `keep`, before it is live | A disk of every ledger to have noted it. A reprieve waits for its leader to have heard of it | [Feeds](../bugs/restored-registry-destroys-feed.md), [dead leaders](../bugs/deploy-waits-for-a-dead-leader.md) |
| A revocation, while a gateway is down | A lease and a quarter | [Revocations](../bugs/revocation-leaves-a-lease.md) |
| A fan-out above one ledger's share of the free space | That ledger to claim more | [Fan-outs](../bugs/fan-out-disk.md) |
| A call with a new key to a removed mutation | One commit, before its 404 | [Receipts](../bugs/replaced-leader-denies-a-receipt.md) |
| The repair of a store that has no room for the copy | `--repair-after-s` and a controller's word, before it drops its damaged rows. A controller gives none for 2 s after a pause | [Crowded stores](../bugs/crowded-store-drops-sound-rows.md), [old news](../bugs/store-drops-rows-on-old-news.md) |
| `hence verify` | The disks, and not the kernel's cache; and members of etcd that are being replaced, about 12 s after two disks are lost | [Verify](../bugs/verify-reads-the-cache.md), [etcd](../bugs/verify-silent-on-etcd.md) |
| `hence state` | The folder's last call to show, about a tick. It fails after 10 s | [State](../bugs/state-misses-the-last-call.md) |
| `hence ledger recover` | Most controllers to pass the new epoch. Caches then start empty, even if nothing was lost | [Holes](../bugs/cache-outlasts-a-hole.md), [forks](../bugs/caches-outlast-a-fork.md) |
| `hence storage recover` | Every store that has sound keys of a damaged id, and a second more for about each 16,000 keys that need a loan | [Salvage](../bugs/salvage-picks-the-worse-store.md), [loans](../bugs/recover-undoes-a-lost-delete.md) |
| `hence storage recover` | Every store that is up and can read no file | [Read errors](../bugs/salvage-during-a-read-error.md) |
| A ledger's read that meets bad sectors | 32 tries of each, or about 100 ms of failures in all | [Read errors](../bugs/ledger-read-errors-that-pass.md) |
| Reads of an id whose damaged replica has the most of a loss | Its salvage | [Salvage](../bugs/salvage-picks-the-worse-store.md) |
| Ledgers' trimming, after records were lost | The stores to copy the best rows | [Losses](../bugs/range-lost-with-one-store.md) |
| A guarded mutation, after records were lost | A snapshot past the loss | [Guards](../bugs/guard-forgets-a-lost-write.md) |
| A store or relay whose map lacks a loss | That map | [Holes](../bugs/cache-outlasts-a-hole.md) |

### New refusals

| What is refused | When | Why |
|---|---|---|
| Every write | Storage is on fewer than three machines | [Copies](../bugs/two-copies-on-one-machine.md) |
| `hence node remove` | It would leave most controllers down, or no running gateway, relay or agent | [Removals](../bugs/removal-takes-controllers-majority.md) |
| A new node, key, import or deploy | Nodes and apps would pass 384 KiB compressed, which is about 10,000 nodes | [The map](../bugs/map-outgrows-etcd.md) |
| A client's first mutation, as `"unknown"` | Its device's clock is far out. It used to be sent again under a key with no date | [Statuses](../bugs/refused-key-applied-later.md) |
| A call whose key has no date, with 504 | It took over about 200 s to reach its ledger | [Thawed attempts](../bugs/thawed-attempt-applied-again.md) |
| A node's old folder, without `--take-over` | It has been replaced from another address | [Replaced nodes](../bugs/replaced-node-returns.md) |
| An app's mutations, with `503 held` | A restore has brought back a lower `keep`, until the next deploy | [Feeds](../bugs/restored-registry-destroys-feed.md) |
| The same | A restore has brought back an earlier guard, until the next deploy or for two lives of a receipt | [Guards](../bugs/restore-changes-a-guard.md) |
| A deploy or rollback that changes a family | An import into the app is unfinished | [Imports](../bugs/resumed-import-keeps-old-families.md) |
| A deploy or rollback with a lower `keep`, without `--allow-loss` | A higher one was announced, though its deploy failed | [Feeds](../bugs/restored-registry-destroys-feed.md) |
| A deploy that has a name as a query, or under another guard | A restore has undone a guarded mutation of that name, for two lives of a receipt | [Guards](../bugs/restore-changes-a-guard.md) |
| `hence ledger recover`, after 10 s and without `--without-down-stores` | Most of a range's replicas are down, and none has told its time | [Recoveries](../bugs/recovery-stamps-into-the-past.md) |
| Settings | The tick is not below the request limit. A cluster that has such a tick must lower it with its next change | [Ticks](../bugs/tick-longer-than-a-request.md) |
| A request whose hundreds of callees each miss often on one key | Its session has just made a very large write to that key, and their indexes pass the executor's bound on memory | [Indexes](../bugs/callees-index-their-sessions-writes.md) |
| A request, with 504 | It catches very many too-large reads; or, beside one, a callee removes from other sets in each run with an old token | [Callees](../bugs/too-large-read-of-a-callee.md), [removes](../bugs/search-for-a-large-read-skips-removes.md) |
| To abort an import | A store has taken it in; or, without `--not-restored`, a range has no whole replica, or a ledger is stopped, as when one of three storage nodes is down | [Aborts](../bugs/abort-after-a-restore-spoils-every-range.md) |
| A UUIDv7 key with no receipt, with 410 | It is dated before a recovery that lost records or ended a fork. So are the keys of clients with fast clocks, for up to half a receipt's life | [Retries](../bugs/recover-applies-retry-twice.md), [forks](../bugs/retry-after-a-fork.md) |
| A mutation with no dated key, with 503 or 504 | It came before such a recovery, or a second ledger still waits for one | [Recoveries](../bugs/call-outlasts-a-recovery.md) |
| A call, with 503 in place of 400, 409, 410 or 507 | It had been hedged | [Statuses](../bugs/refused-key-applied-later.md) |
| A call, with 429 | Its queue is growing and it would wait 160 ms; or it is large, and has found no room at its ledger in 1 s | [Queues](../bugs/overload-tests-without-margin.md), [large writes](../bugs/large-writes-and-reads-cut-links.md) |
| A new address at HAProxy | Three quarters of the connections are in use, and it has 32 | [Strangers](../bugs/stranger-fills-balancer.md) |

### The same faults on both builds

The guides' narrower sentences were tried on real processes, once each with b050f8b and 4371b8c9, to tell a cost from a more exact wording.

| Case | b050f8b | 4371b8c9 |
|---|---|---|
| Three storage nodes are left, on two machines | Writes go on | **No write is saved** |
| Two of six storage nodes are dead and made up for, and the other four restart | Writes after 0.1 s | After 1.1 s |
| One of six is dead, the others restart, and a ledger's member has an empty disk | After 0.1 s | After 1.2 s |
| Two of six are dead, the others restart, and a member has an empty disk | After 0.1 s | **It waits for an operator** |
| A key that got a 422 is sent with other arguments | 409 | 409 |
| With etcd down, a controller starts on an emptied folder | It serves | It serves |
| The same, with another `--data` | It waits for etcd | It waits for etcd |

## What now fails that passed in silence

Storing a `Map`, a `Set` or a promise; an amount that a counter cannot hold; using a global that is missing; a memo that reads a variable
which a function assigns; an empty idempotency key; an option that `hence up` cannot apply; a node's name of over 255 bytes; over 256 ledgers in a new cluster; over 100,000 calls in one request;
a function that is exported inside a `Map` or a `Set`; a `require` of a computed name that may mean a file; a `call` that has been taken off another call's `ctx`; and a few rare forms of enum, namespace and `super()`.
A `require` fails if it [would have to wait](../bugs/required-module-runs-early.md) for a top-level `await`, or if it is in a function and its module both declares a family and computes.
A deploy fails for an import that [`tsconfig.json` maps to source](../bugs/mapped-import-gets-a-package.md), and for an `export *` of [a JSON file](../bugs/json-namespace-lacks-keys.md) with tens of thousands of keys.
Code that an older build deployed, and that this one refuses, [serves no call](../bugs/upgrade-stops-an-app.md).

## What behaves differently

| What | Now |
|---|---|
| A function's dates | They are [in UTC](../bugs/dates-follow-the-machine.md), whatever the machine's zone |
| An error in a callee's or a memo's result | It becomes [an object](../bugs/map-stored-as-empty-object.md) with its `message` and its own fields |
| A counter | It takes [the difference of two large balances](../bugs/counter-drops-small-amounts.md) |
| A callee's read that is too large | It [fails that callee alone](../bugs/too-large-read-of-a-callee.md), wherever that runs |
| A callee's writes | They become its caller's [as its promise settles](../bugs/caller-sees-writes-early.md). Until then they count towards the executor's bound on memory, which can cause a refusal |
| A key that is written as a GUID, with version 7 but no UUID's variant | It is [undated](../bugs/hash-taken-for-uuid-v7.md) if its date would be in 2100 or later |
| The client, given a proxy's own 4xx | It says `applied: "unknown"`, where it said `"no"` |
| The client, given a 200 with no `Hence-Session` | It [retries](../bugs/sdk-takes-a-portals-200.md). Behind a proxy that hides that header, every call fails as `"unknown"` |
| `hence import --abort`, after a restore | It also frees [an import that the map has forgotten](../bugs/restore-forgets-an-import.md) |
| `hence up`, after a restore | It [does not wait](../bugs/up-waits-for-removed-nodes.md) for nodes that only the restored registry lists |
| Murmurline's `archive` | A thread joins a feed [only if its id is later](../bugs/archive-pins-timelines.md) than that feed's newest |

From an app's next deploy:

- Class fields follow the nearest `tsconfig.json`.
- A required ES module runs [at its `require`](../bugs/required-module-runs-early.md), and an installed package [from its JavaScript](../bugs/package-runs-from-its-source.md), if it has any.
- The default import of CommonJS is [what Node gives](../bugs/default-import-differs-from-node.md) in a `.mjs` file or a package of `"type": "module"`.
- The namespace of a JSON file has every key. Neither [a `var exports`](../bugs/var-hides-exports.md) nor [a name that is only asked for](../bugs/asked-name-hides-export.md) hides an export.

## Formats and messages

| What | Change | From b050f8b |
|---|---|---|
| Messages between nodes | The greeting names the cluster, and many messages have new fields. Sets and maps are packed. Among the new ones are `Step::Closed`, twice a tick from each leader, `Read::Cancel`, `Verdict::KeepMore`, `Verdict::Held` and `Verdict::GuardKept`. `Step::Resume` has the leader's `keep`s, and `Survey::Begin` the keys of a loan | Builds refuse each other: stop everything, then start the new one |
| A ledger's folder | New kinds of op (`Salvage`, `DiscardAfterImport`) and key; files for its epoch and its receipts' ages; sums in tables of receipts | Read as it is, and marked anew. There is no way back |
| A store's folder | Three appendices to the manifest; a mark on collapsed stamps; a list of ids beside each recent table | Read as it is |
| A node's folder | Small files for its tenure, the epochs and the time that it has heard of, and feeds' `keep` with mutations' guards. A controller's has `closed`, the highest closed time | Made when missing. The earlier form of `feeds` is still read |
| The map | Tenures, machines, how the last 32 imports ended, recent edits, branches, each ledger's newest member, losses and settlements, announced `keep`s, names' last guards; gzip above 1.25 MiB. The registry's documents are headed `hence-registry-4` | Read with defaults. Once one is written, earlier builds refuse it |
| A local cluster's folder | Private, with credentials and more locks | Given them at the next `hence up` |
| The file of an app's key | A leading dot in the app's name is escaped | `hence key` makes such an app [a new key](../bugs/app-key-opens-the-console.md), and the old one still works |
| Bundles | The natives for object literals are named by their keys. A required ES module is run by a native, [at its `require`](../bugs/required-module-runs-early.md) | Older ones load as before |
| Tokens | Two more versions, which older builds refuse | Still work, but an `onlySeen` remove with one [may leave its session's last adds](../bugs/old-token-undoes-unseen-hide.md) |
| HTTP | `POST /v1/apps/{app}/session` joins tokens; `503 held`; a refused date comes with `now`; HAProxy's own refusals have CORS headers | |

Folders of 53b0e3c and 8813138 are read too. [Whole clusters](../bugs/ledger-folders-refused.md) of b050f8b and 8813138 kept their data under 23e5c9cd.
