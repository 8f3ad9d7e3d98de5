# An outside check that knows what every answer should be

The promises are about what clients see, so they have to be checked on what clients see, by something that
shares no assumption with the platform. `hence-check` was written from the project's requirements, the design
notes and the operator's guide, without reading the platform's Rust.

## Making the dependency graph knowable

In a general history, finding out which writes a snapshot held is a search, and it gets worse with counters
and sets, whose values do not name their writes.

| Option | Why not, or why |
|---|---|
| Check Murmurline's answers, as the bench does | It sees only the causes that the app happens to show, and counts only within bounds |
| Only append to lists, and infer the graph from cycles | Exact, but for one lattice of seven, and reads grow without end |
| Open the tokens | They are the platform's own account of what it did, which is what is in doubt |
| **Give each writer a clock that every one of its writes sets** | Six registers then name the snapshot exactly, and every other value can be computed |

So the witness app keeps the per-writer vectors that Hence itself does without, which is affordable with
six writers to a room. Each request reports the vector that it read, so the graph has the true edges,
including what a `remove` observed. The price is that a writer must learn each write's outcome before its
next, so the load is closed-loop, and that the clocks are always cached. To reach the stores as well, each
write leaves a note under a key of its own, and joins a set and a map that grow to thousands of elements.

Three smaller choices:

- **Attempts are added, never abandoned.** After 200 ms a second attempt goes to another gateway and both
  answers are recorded. Duplicates then race at exactly the moments of failover, and a cut-off gateway's late
  answer is judged too. The measured outage is the cluster's, plus up to 200 ms.
- **Functions are random, even in whether they throw.** Otherwise two runs of one request look like one.
- **Machines are network namespaces routed through the check's own.** One chain of rules makes any cut, one
  way or both, and the clients reach every side. It all vanishes with the process, and needs no root where
  user namespaces are allowed. Blocking ports in one namespace was rejected: it cannot tell who is calling.

## Does it catch anything?

`judge/tests` has hand-made bad histories for every checker. At first, real builds, each without one rule of the
design, got one run of half a minute to three minutes with seed 1 and a few faults chosen to suit:

| Rule left out | Faults | Verdict |
|---|---|---|
| 1, publish only saved records | Flapping and one-way cuts | Caught: a wrong counter, and replicas that never agree |
| 2, close only within a reservation | Pauses, kills, flapping | Missed |
| 3, answer receipts only once saved | Pauses, cuts | Missed |
| 4, lead only with complete receipts | Wipes, restarts | Missed |
| 5, a sealed member acknowledges nothing | Pauses, cuts | Missed |
| 7, recover from a member that never stopped | Old disks | Caught by 14 promises |
| 9, trim only what three stores hold | Wipes, old disks | Caught: replicas never agree |
| 10, answer only within the frontier | Kills, pauses | Caught by 12 promises, from the first second |
| 11, valid-through needs a replay | Kills, pauses | Caught by 13 promises, from the first second |
| 12, a delta counts once | Kills, pauses | Caught: 43 of 11,210 counters were wrong |
| 16, a lease is timed from the asking | Cuts, pauses | Caught: 10 reads missed a barrier |

Rules 6, 15 and 17 were not tried; 8, 13 and 14 had no switch then.

We supposed that the rest needed a second failure within milliseconds of the first, and left them to the simulator.
That was wrong. When 6, 8, 13, 14, 15 and 17 were tried with `--short`, it caught 13, 14 and 15, and missed the others.

## Taking aim

The promises were listed afresh from the requirements and the documents, before the check or `docs/guide/guarantees.md`
was read, and still without the platform's code. That list had some twenty things that no fault test on real processes
looked at. Closing those, and catching the missing rules, took four tools:

- **Knowing where to hit.** `hence status` names each ledger's members. Its word is used to aim, never to judge.
- **A disk and a clock to tamper with.** A library of under 100 lines is preloaded into each node. Device-mapper, loop
  devices and FUSE were passed over without a trial: they need real root or a daemon, and none moves a clock. A hung
  sync holds a window of milliseconds open for as long as one likes. It also tests "three disks by the time of the
  200" directly: hang all disks but two, and no write begun after that may be acknowledged.
- **Moods.** A writer waits for its answer, so a stall silences the clients just when it matters. A fault can now ask
  for a lull, or for replays, races or glances that do not wait.
- **Errands**, for what the rooms' clients never do. Each is one attempt to add 1 to a counter of its own, so the
  audit shows whether its status was true.

| Rule | What did not show it | What did, and why |
|---|---|---|
| 2 | Cuts under load: a record in flight stops the old leader from closing, by rule 1 | A lull first. The idle leader goes on closing, and the store beside it passes the new leader's records |
| 3 | Cutting a leader from its peers, with duplicates 200 ms apart; hanging its disks; racing two requests for a key. No duplicate was answered early | Slowing its syncs to 150 ms before the cut. We infer that it judges nothing while a batch is out, so an attempt and its duplicate must share the batch that is lost |
| 4 | Wipes and restarts: a survivor leads, and has the receipts | Killing all three members in turn, with the others' disks crawling and old keys pouring in |
| 5 | Freezing etcd and then the leader: the logs showed that nobody seals while the registry is silent | Hanging the newcomer's disk until the backups have sealed, and only then freezing etcd. The leader wakes with its incoming connections stalled, so it is not told |
| 6 | Wiping two disks at random | Cutting off one member, and wiping the other two while the newcomer crawls |
| 7 | Two old disks at random, which caught it once and later missed | Two members of one ledger on old disks, and the third frozen |
| 8 | Any fault shorter than a request's 30 s | Freezing all storage for longer |
| 17 | Killing controllers, or cutting off a gateway | Both at once, under barriers, with reads so small that a cut-off executor can answer them |

All 17 are now caught: [outages by fault](runs/outages-by-fault.md#on-a-broken-build) has the runs. The aim is
not sure. On a host at a load average of 90, the first and shorter tries missed rules 4 (2 rounds), 5 (4 rounds, four
ledgers), 6 (2 rounds, four ledgers), 12 (executors' deaths alone) and 17 (1 round). So one pass through the faults is
likely, not certain, to notice such a bug, and it is worth repeating the aimed ones.

## Runs on the real build

On one shared 32-core machine, at load averages of 30 to 400. "Small" is 1 or 2 MB for caches, store memory and ranges,
and 6 to 12 s of history, so that evictions, folds and splits happen all the time. None gave a wrong answer.

| Commit | Seed, faults | Writes | Verdict |
|---|---|--:|---|
| 133936b | 35668, short | 10,777 | Pass |
| 619dd2a | 1, all 38 | 48,770 | **Fail** (a) |
| c88e740 | 2, all, small | 49,082 | Pass |
| c88e740 | 3, short | 7,566 | Pass |
| b96e82b | 764628, scaling twice | 2,299 | Pass |
| b96e82b | 4, all | 56,117 | Pass |
| edbf3c1 | 5, long outages, small | 14,413 | Pass |
| 8917c52 | 6, all 44, small | 99,904 | **Fail** (b), (c) |
| 3b24972 | 7, a first try at provoking (b) | 9,483 | Pass |
| fca82d2 | 7, a second try, three times | 5,410 | **Fail** (b) |
| 4252faa | 8, short, on two shared cores and without namespaces | 4,867 | Pass |
| 1071349 | 7, the same fault eight times | 14,957 | **Fail** (b) |
| 1071349 | 9, all 45 twice | 194,849 | Pass |
| 7b1b57b | 6, all 45, small | 83,230 | **Fail** (d) |
| 58d09b3 | 10, executors' faults and that of (b), four times each | 25,970 | **Fail** (d) |

**(a) Slow to become whole.** After four seconds of one-way cuts, `hence verify`
passed 11.3 s after the healing, where 10 is promised. The logs showed about 40 epochs for each ledger in
260 s: every suspicion brought in a member that needed a whole copy, and the ledger then moved back, even
during the cut. Ledgers now copy before they move, prefer members that have a copy, and grow more patient
after a false suspicion (b96e82b).

**(b) Writes stopped while etcd was frozen**, with every node healthy. A ledger had sealed its epoch to move a
member, and could not get the next. It was found by chance, so a fault was added that blinks etcd until it finds
such a moment. Asking the registry just before sealing (1071349) did not cure it. The moves were frequent because two
ledgers chased each other from node to node, which is fixed. A window of tens of milliseconds for each move
remains, and `docs/guide/guarantees.md` says so; the new fault may still find it.

**(c) `hence verify` itself took up to 15 s.** With little store memory it compared 4 KB a round trip. Fixed.

**(d) Verify passed after 17.1 s and after 10.7 s.** These were two separate clusters, and both slowed to a crawl in
the same seconds, as the host's load went from about 30 to over 80. So we take it for the host, but that is an
inference. The limit was left as it is, and neither run was repeated.

### With the aimed faults

Optimized builds, two rooms, and two or three clusters at once on four cores of a busy host. "Fleet" is
`--colocated --hubs --executors 9` with local routing. None gave a wrong answer.

| Commit | Seed, faults | Writes | Verdict |
|---|---|--:|---|
| 834412c | 101, all, keys that last 90 s | 47,724 | Pass |
| 834412c | 102, all, fleet, small | 60,379 | **Fail** (e) |
| 834412c | 103, etcd restored from an old copy three times | 5,921 | Pass (f) |
| 834412c | 7, the faults that caught rules 5, 6 and 7, on the whole build | 6,113 | Pass |
| 7e7399c | 104, fleet | 64,324 | Pass, but cut short: 59 faults of 76 (see below) |
| 210f4d6 | 105, all 76, fleet, keys that last 90 s | 90,209 | Pass |
| feb07ab | 106, twelve of the aimed and hardware faults four times, one ledger | 41,570 | Pass |
| feb07ab | 107, faults of a ledger's members and of executors, seven times | 50,649 | Pass (g) |
| 1164c3a | 108, hubs, small | 74,401 | **Fail** (h), after 63 faults of 76 |

**(e) Verify passed 12.2 s after a loss of power everywhere.** The host's load was near 100, and nodes took up to 3.8 s
just to start, so we take it for the host; that is an inference. With small stores `verify` itself took 5 to 10 s
after many faults of that run. The limit was left as it is. `4c0e89e` then kept a small store's pages large, to make `verify` quicker
there. Seed 102 was not run again, but seed 108, with the same small stores and every fault, passes at `493e477`.

**(f)** A first try hung in `hence ledger recover`, which did not return if the ledger had recovered meanwhile. Fixed.

**(g) Against the limits on time**, at a load average of about 30. Over 42 failures of a member, the longest write
took 497 ms at the median (limit 1,000) and 2,020 ms at p99, which here is the worst (limit 1,500: **missed**). With frozen executors
reads' p99 was 152 ms (limit 250). With executors killed it was 63 ms for reads and 132 ms for writes (limits 20 and 50: **missed**),
but the longest read and write with no fault took 183 and 259 ms, so those two need a quiet machine.

**(h) Stores refused a restored map for good.** After etcd was restored from a copy a few seconds old, five stores waited for
"a map that has ranges, and is no older than its disk", and `hence status` named no command. Requests were answered, and
rightly, but ranges stayed short of their three copies until the run ended. Ranges had changed since the copy, we guessed.

Reading for the cause found worse. Any change raises the map's version, so a restored map could creep past the stores' disks
unnoticed. A store would then delete the ranges that it had taken since the copy, while the stores that the map named had
deleted theirs long before. In a script in which every range had left all three of its stores, **the only copies were gone within a second**. Now a store
keeps such **strays** until every range is whole where the map says, a store that finds no source asks all the others, and
controllers raise the version when a disk is ahead of it. The first fix looked for strays only when a store started, and a second reader lost the data again with stores that had kept running. That left a range whose halves have gone to
different stores: its rows were kept, but no one store could give it whole. [It was mended later](a-restored-map.md).

The runs after the store, the caches and flow control were rebuilt [have a page of their own](runs/outside-check.md).

## What it got wrong at first

- It could give up half way and still pass. After an outage of 33 s it took a client's backoff for a cluster that had
  not recovered, skipped the remaining faults, and found nothing wrong in what it had. It now counts that wait from the
  healing, as the judge does, and a run that is cut short fails.
- On separate machines it verified only at the end, and excused any wait while a fault lasted.
- A node on a full file system ran on for the 14 s that the fault lasted, so "stops and says why" was never
  tested. Now a ledger member's syncs fail as well, and it must stop with the reason as its last line.
- It timed convergence to the *start* of the `verify` that passed. A `verify` that waits for the replicas
  would have passed any limit. It is now timed to the end, which is what exposed (a).
- Sets and maps had six elements, so nothing that is stored or cached in pieces was tested.
- Without rule 7, acknowledged writes were lost, and fourteen promises failed but not durability: later
  writes had moved the clocks past the loss. The audit now looks for every write's note.
- No fault outlasted the ten seconds after which a store's ranges are copied elsewhere, and none overlapped.
