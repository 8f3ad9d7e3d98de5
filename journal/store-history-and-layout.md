# History, and how keys lie in rows

Figures are CPU µs from `--example costs`, measured as in [store-engine.md](store-engine.md), noise and all.
The layout has since been [rebuilt](sorted-runs.md); the chain of generations remains.

## History is a chain of engine snapshots

**Problem.** Any snapshot of the last 40 s must be readable, and fan-out on write sends each store 14,000
appends a second. Three shapes were weighed, by reasoning alone:

- Versions in the engine: every append is an engine write.
- Rows 40 s behind and everything newer in memory: every read merges 40 s of ops, every key is pruned on the
  serving thread, and a restart replays all of it.
- **Chosen:** fold up to the frontier, and keep each fold's engine snapshot with the records that followed it.
  A read uses one such generation. Taking in an op is a hash lookup and a push, and a generation is freed
  whole, on another thread. The price is that a restart forgets older snapshots, which other replicas have.

Folding every 20 s rather than 10 cut a request's writes from 27.2 to 19.1 µs at 40,000 users. Much of that is
a feed taking several appends in one fold, **a gain that exists because the data is small**: at 12,500 users the
cost is 10.4 µs, at 40,000 it is 14.7, and it goes on rising as each append comes to need a row of its own.

Hot keys keep a running figure for each change, made by the first read that needs it. With 10,000 writes a second:

| | 1,000 members | 1,000,000 members |
|---|---|---|
| add or remove (all threads) | 4.4 | 10.8 |
| `has` (serving thread) | 7.6 | 9.9 |
| `size` | 2.7 | 2.5 |
| a page of 50 | 57.1 | 56.2 |

A counter with 10,000 adds a second reads in 1.5 µs, and a quiet one in 1.1. `has` on the large set first came
out at 38 µs: each new generation counted the newest members again, in one turn. It now inherits the count.

## Layout

| At 40,000 users | a request's writes | the read |
|---|---|---|
| Feed: a row for each entry | 26.2 | 111.9 (newest 40) |
| Feed: blocks of 512 B | 15.5 | 29.9 |
| **Feed: blocks of 1 KB** | 16.3 | 26.2 |
| Feed: blocks of 2 KB | 19.1 | 18.7 |
| Set: a row for each member | 19.4 | 98.0 (100 members) |
| **Set: in the head up to 4 KB** | 14.7 | 28.7 |

Every append is paid for on three stores and only a miss reads, hence the smaller block.

An id's registers and counters share one row, so a page is 20 lookups and not 60. We expected that to halve
the cost. It went from 141 to 117 µs at 12,500 users and from 304 to 273 at 80,000, while writes rose from 9.7 to
11.0 and from 28.3 to 32.0: an absent key was cheap already. It is kept because a page costs ten times a request's
writes, and because from a cold disk it saves a read for each post that has a reaction (reasoned). Separate rows
are in f05d536; the settings above are in 967bb7b.

## A member's concurrent inserts

The bloat scenario found a member that held 78 bytes, one for each concurrent insert. Keeping only
the newest one or two looks enough and is not: if several sessions each add a member and remove it again, seeing
their own insert by reference, it would stay in the set. So stamps collapse only once they are older than the
history, and the ledger makes a remove with references and so old a snapshot run again (rule 8). The list of
members to revisit is in memory: after a restart or a move they shrink when next written.

## Moving a range

A joining store follows the range from its frontier, and copies a peer's rows as they would be at that time.
Earlier history is not copied: the replica that leaves answers for it for one request's life. Under the
yardstick at 8,000 requests a second on tmpfs, two wiped nodes with 323 MB of rows each were whole, and
`hence verify` had said so, 6.9 s after they were started (one run). Ranges split but never merge.
