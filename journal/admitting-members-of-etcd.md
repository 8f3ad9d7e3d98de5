# Admitting a member of etcd that has restarted

**The problem.** Two of five machines were cut off. A third crashed, and came back on their side from an old image of its disk. The three
were a majority of etcd, the map went back in time, and 20 acknowledged barriers read as 0, in 6 runs of 6 of an independent check. Only
[empty disks](bugs/blank-etcd-members-vote.md) were kept from voting. Raft assumes that a disk forgets nothing, and an image looks like any other disk.

**The rule** (`commands/etcd/restarted.rs`). `hence etcd` holds the member's port, and starts etcd only once a majority serves without it, all the others have answered, or it is released.

## Beside a serving majority

| Option | |
|---|---|
| Enter under a new id at every start | Not built. Each restart would discard a sound disk and copy the whole database, and a power failure in between leaves one more empty disk |
| Read through the majority, and then start on the old disk | Not enough. A read shows that a majority follows the leader, but not that it has the entries which this member acknowledged and forgot |
| Filter Raft's messages in a proxy until the member has caught up | Not built. It needs etcd's private protocol, and a process on its path for good |
| **Write through the majority, have it change its leader, and start on the old disk** | Chosen. After the write, every earlier entry is on a majority without this member. It changes no membership, so it works while another member is down |

The change of leader is needed because a leader remembers how far each follower has come, and etcd panics (`tocommit is out of range`) if it is then
told of entries that it lacks. Doing so only for disks that are behind would need the leader's table of followers, which is on a debugging page.

## When no majority serves

With at most two bad disks, the newest of five logs has every committed entry. But if all five start, the three oldest can elect one of their own. So only a
bare majority starts, newest first, and the rest then enter as above. Running members count towards it without their logs being read. A member says that it is
about to start and then asks once more, since two that decide on old answers could make more than a bare majority.

That needs the last term and index of a stopped member, so `registry/src/etcd/wal.rs` now reads whole files of etcd's log, with their checksums.

A release names the members to go on without. One for "whoever is silent" would also skip the member with the newest log, in the moment between its closing the port and etcd's opening it.

## What is left

A vote that is in flight can outlast the member that cast it. If a candidate is paused within its election, and one of its voters returns from an image meanwhile,
that voter can vote twice in one term. We know of no way to close that without a new id, or writing to etcd's log. Controllers do not rest on etcd's being right.

## Measured

| | |
|---|---|
| The check above | No read is answered in the partition, and all 20 barriers are there after it (1 run) |
| `etcd_restarts` in the end-to-end tests | Pass with etcd 3.4.23 and 3.5.16 |

**Cost.** A restart of everything with one of the five machines away waits for an operator. Each restart of a member costs one change of leader.

**Also changed.** etcd's strict check of changes to its members is off, as it kept an empty disk out for as long as any other member was down. The newcomer checks that
those which answer are a majority without it.
