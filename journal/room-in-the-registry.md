# Room in the registry

## The problem

Code was never deleted, and etcd's history was never compacted. An independent check deployed 1 MB again and again until etcd
raised its NOSPACE alarm. The next failover could not write the map, and writes stopped. The map alone would have done the
same in time, since etcd keeps a whole copy for each change: 2 GiB is about 2,000 changes of a 1 MB map.

## Deleting code while deploys race

A deploy stores its code and then swaps the map. A deletion that falls between the two leaves a map that names nothing.

| Option | Verdict |
|---|---|
| Delete only what has gone unnamed for a while | A paused controller outlasts any wait. And the garbage of one wait can fill a small quota |
| Reserve the code in the map before storing it | Safe, but two swaps for each deploy, and reservations that must themselves expire |
| **Make each step conditional on the other** | Chosen. A deletion needs the map to be at a version that lacks the code; a deploy's swap needs the code to be there. Whichever comes second fails, and the deploy then stores its code again |

Time is left only a say in efficiency. Code that a swap drops is deleted at once, and other unnamed code is given as long as a
deploy may take. A deploy is now checked before its code is stored, so one that is refused leaves nothing behind.

Running requests never read the registry: executors get code from the gateway that sent the request. But a gateway dropped
code as soon as the map did, which after a rollback is at once. A request that then moved to a new executor could not load
its code, and waited out its time limit. Gateways now keep the code that any of their requests names.

## Keeping room for a failover

Code may take etcd to half its quota, counted by the pages that etcd says are in use, so that others' keys and uncompacted
history count too. A fixed budget would have been simpler, but the quota is the operator's choice. Before 3.6 etcd publishes it
only among its metrics. The check is made before each 512 KiB chunk, which bounds what racing controllers overshoot by.

etcd updates its count of pages only as it commits, so an idle one can report the room of deleted code as used. Before
refusing, a controller makes it commit a few times.

We do not defragment on a schedule. Freed pages are reused, so the file stops growing, and a member serves nothing while it is
defragmented. That is done only under the alarm, when writes have stopped anyway. `--auto-compaction-retention` would cover only
an etcd that `hence etcd` started, and goes by time or revisions where the danger is in bytes.

Our first version took "already compacted" from one member as a reason to ask the next, and reported the last member's error.
With a member dead, which is when a failover is wanted, that could stop it short of the alarm every time. A test now covers it.

A registry that refuses deploys needs a way out other than a deploy, hence `hence prune`.

## What is left

The map is still one value. Deploys and keys may grow it to 1 MiB of etcd's 1.5, but nodes and ranges are not held to that, so
a large enough fleet would first have growing deploys refused and then reach the limit. That needs the map to be split.
It has since been [compressed and bounded](bugs/map-outgrows-etcd.md) instead.
