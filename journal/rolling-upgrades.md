# Rolling upgrades

Builds with different messages refused each other. Restarting zone by zone onto a new build meant 10 s down and 7,241 refused calls, and
the old build then refused the registry. [docs/internals/levels.md](../docs/internals/levels.md) describes what replaced that.

## Options

None of those that were not chosen was built, so they have no numbers.

| Option | Verdict |
|---|---|
| Restart everything together, quickly | It empties every cache at once, and has no way back |
| Tagged fields, as in protobuf | It costs bytes and time on every message, and says nothing of when a feature may be used |
| Each connection agrees on a level | A dialler sends before it has the greeting. Two new nodes would also use new fields that a third must then be sent |
| Each frame takes the lowest level that loses nothing | Every producer of a field must know the level, and executors have no map |
| The map has a level, and each frame names its own | Chosen. Five spare bits of the length carry it, so finalising drops no connection |

Three details came from working through failures on paper:

- **A map is encoded at its own level, whatever the frame's.** A patch is a difference between two encodings. If the level rose between them
  at only one end, a patch could pass its checksum and decode as another map.
- **A frame says whether its sender knows the level to have been reached.** A process that has heard nothing speaks its oldest level. A build
  from two releases on would otherwise finalise a cluster merely by dialling it.
- **A map of a later level is not a damaged one.** Nodes pass over a damaged copy of the map, so an old build would have started on its folder.

The recorded fingerprint is one line. A listing of every type would say what had changed, but so does the change itself.

## The check

`hence-check --upgrade-to` restarts each zone forward, back and forward, and kills one of its nodes again as it starts. It then finalises while a
controller is killed, and starts the old build too late. The second build has a further level, and a field each in the map and in heartbeats.
Its first run was stopped by hand: `hence upgrade wait` never returned, because it waited for a closed time that a ledger's backups do not report.
The second kept every promise, over 15,571 operations in 84 s. On those three overloaded cores 552 attempts got 503 or 504, and the longest write took 1.9 s.

## Under load

`hence upgrade` rolled a local cluster of six storage and three serving nodes onto the same release build, under Murmurline at 12,000 requests/s with
100,000 users. The cluster had six cores of a busy host. That rate is about half of what their CPU would carry, by the cost of a request. I did not measure the top rate.
The driver had all three gateways' URLs and no balancer. The aim was no refusal, and p99 within 40 ms for reads and 100 ms for writes.

| Roll | Refused | Retries | p99 of the run, reads; writes | Of the worst window |
|---|--:|--:|--:|--:|
| Each zone as soon as the cluster was whole, 3 s in all | 0 | 2,751 | 561; 672 | 1,032; 942 (of 1 s) |
| With 5 s between zones | 0 | 2,704 | 692; 590 | 1,196; 713 (of 1 s) |
| And the two fixes below, 13 s in all | 0 | 87 | 25; 83 | 43; 110 (of 5 s) |
| The same again | 0 | 105 | 20; 92 | 41; 206 (of 5 s) |

My first guess was cold caches, and the pause alone gained nothing. The logs showed two bugs, whose fixes I measured only together:

- Controllers took a node of the map that had left in order for a departed guest, and gave it no executors for 20 s. All six ended up on one machine.
- A new gateway could take as its guide the controller that had restarted with it. That had no rosters yet, so calls got `no_executor` for half a second.

So the run meets the aim, and its worst windows miss it. What is left for writes is probably the ledger's failover: a storage node does not hand its ledgers over before it stops.

## What it does not show

- The stand-in changes no message on a request's path, and no stored format. No release has yet changed a folder's format across a level.
- The ledger folder's mark is a fingerprint of types. Twice in one day a change that stored the same bytes altered it, and earlier ledgers were refused until it was pinned again.
- Tokens have no entry in the record, as they are bytes to the fingerprint.
- Members of etcd are not in the map, so at first `hence upgrade finalise` did not know their builds. [Their names now show it](bugs/finalising-ignored-etcd.md).
