# How a ledger changes its members

**Problem.** A member may die, freeze, or come back on an empty, old or damaged disk. Writes must resume within a
second, nothing saved may be lost, and a busy host must not turn suspicion into a storm. The choices below were
reasoned and then tested; only the last section has an alternative that was run.

## Decisions

**Survivors drive the change, and nothing is cut before the registry has decided.** Two members may recover at once,
with logs of different lengths. If each could cut a newcomer's log to match its own, the loser might cut what the
winner had copied. So within an epoch logs only grow, and the winning epoch records where the last one ended.

**An epoch names processes, not only disks.** We first meant to keep "I have been here all along" as a flag in
memory, set on taking a recovery's tail. But a member that restarts on an old disk can get a delayed tail from a
recovery that lost, set the flag again, and vouch for a log that lacks saved writes. An epoch now holds a random id
for each member's process. That also means that no seal is ever written to disk.

**A log may have gaps.** The simple way to bring a member back is to empty it and copy everything. Under a flapping
network, A B C → A B D → A D C → A C B can then leave the history on A alone, with no disk having failed. So a former
member keeps all that it has until the new three are whole, and anyone fills a gap from anyone. A damaged file is
just one more gap.

**If all three restarted, a wiped node's answer counts.** The design asks to hear from all three disks. We ask all
three *nodes*, of which at least one must have its disk. That is wrong only if all three disks are bad, and then
three old disks would fool the stricter rule too. It lets a cluster come up unaided after losing power and two disks.

**Receipts are in time-ordered tables that are never merged.** An embedded store would have put a second engine
outside the simulator, and made copying and expiry harder. A table costs about two bytes of memory a receipt (at
30,000 writes/s the benchmark grew by 19 and 21 MB in successive half minutes, for three members, and 14 MB of that is
its own list of latencies; the disks grew by 48 bytes a receipt each). A fresh
UUIDv7 key is newer than every table, and reads none; any other key probes each table's filter. That wore out, and the filters gave way to
[one index](finding-a-receipt.md).

**Receipts age by the monotonic clock.** By cluster time, a majority of wall clocks jumping an hour would drop them
all, and a retry would then apply twice. The price is that a restart makes them live longer.

## What the independent check found

The first version suspected after a fixed 300 ms, forgot its impatience after two calm seconds, and then moved
members back to their best places at once. In a run of 38 faults, on a host with a load average near 180, each ledger
went through about 40 epochs. Of 279 seals that a member began, 101 were for silence and 115 were voluntary
moves, some made in the middle of a partition. No answer was wrong, but once the copies were whole only 11.3 s
after the network healed, against a promise of 10.

Three changes followed (`b96e82b`):

- A suspect that speaks within 2 s was only slow. Each such mistake adds 150 ms to the wait, up to 900 ms in all,
  and one is forgotten every 15 s.
- Nothing is moved by choice for 15 s after a mistake.
- A newcomer copies the history *before* a voluntary move, so the move leaves only a moment's writes to copy.

Later it found a second failure. etcd was frozen with every node healthy, and all writes stopped for the whole
16 s: both ledgers had sealed themselves for a voluntary move just after the freeze began. Letting the same three
members resume is not safe, as a proposal that got no answer may still take effect. So a member now seals for a move,
or for silence, only in the very turn in which a controller says that the registry has answered it. That adds one
registry read to such a failover. **It narrows the window and does not close it**: a registry that stops between that
read and the swap, or a connection between members that breaks while it is down, still stops that ledger's writes
until it is back.

The very next run hit that window, and the log showed why it could: two ledgers were moving every 2.5 s without end.
Each began its copy in its own turn, but both finished together, and left their shared node for the same free one.
The same run took 14.4 s to pass `hence verify` after a healing. A move is now made only in its ledger's turn, and one
that merely evens the load waits until no node has come or gone for 30 s.

The check went on hitting the window, so moves no longer seal at all, and a broken connection is made again:
see [moves-without-a-seal.md](moves-without-a-seal.md).

## Evidence

`cargo test -p hence-ledger` has a scripted race for each of rules 1 to 7 and 9, and seeded runs of 50 faults each.
With a rule taken out, its race fails. Of the 100 seeded runs, as they stood at `133936b`:

| Rule taken out | 1 | 2 | 3 | 4 | 5 | 7 | 9 |
|---|---|---|---|---|---|---|---|
| Runs that failed | 21 | 1 | 0 | 12 | 0 | 36 | 22 |

Without rule 6 at least the first 47 failed. Random faults alone would have missed rules 3 and 5.

**An audit that read memory.** Simulator seed 1052793 lost saved records. A bit rotted in one member's log, and
`hence verify` passed, as the digest took recent entries from memory. The other two members were destroyed, and the
survivor's restart stopped at the bad frame. Now a digest first reads back every log file and table, 256 KiB or one
table a turn. On damage the member writes its marks and unsaved entries to a new segment, rewrites as copies whatever
a restart would drop, and gets the unreadable rest from the others. It is not whole until that is on disk, and the
audit starts again. Halting was rejected, since it throws away good entries that may have no other copy; so was
skipping bad frames at load, since one may have been a cut. The time this adds to a large audit was not measured,
and a damaged segment is rewritten in one turn. The first version left out the disk's label, and seed 1042 found that:
the survivor came back as another disk, and the ledger waited for an operator. The label is now mended too.

Scrubbing in the background came later: see [rot](rot.md).
