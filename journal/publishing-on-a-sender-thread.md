# Publishing on a sender thread

## The problem

On lab machines, seven ledgers with 21 storage machines saved under 65,000 writes a second, and a write cost a leader 49 µs, against 13 with 3 machines.
For each follower, the leader tested every id against its spans, copied the parts of records, encoded them and compressed them. Commits waited for all that.

## The design

- **One scatter.** Each id is hashed once, and its bytes are appended to the shares that want its place. Each origin and op is encoded once. No record is built for any follower.
- **It is lazy.** The publisher still decides who is sent which stretch. The work is done when the first message is encoded.
- **Followers' links move to a second thread**, so that is where they are encoded. Followers see no change, and the map needs no new port.
- **Backpressure is by the sender's lag** (rule 600). Its queue is in order, so a closed time still leaves after its records.

A share's size is known only once the sender has made it. So a follower's window can be overrun by what is published during the lag, which is 20 ms at most.

## Measured

`cargo bench --profile quick -p hence-ledger --bench commits -- --evening --executors 100 --rate 1000000 --window 2000 --seconds 4 --machines N`: one ledger at its top rate, over TLS on loopback,
with a store and a relay for each machine. 15% of the writes go to 100 inboxes. It ran on six virtual cores of a crowded host, once each; a second run of the old code was within 8%.

| Storage machines | 3 | 21 | 66 |
|---|--:|--:|--:|
| **Before:** writes a second | 69,500 | 25,800 | 13,700 |
| µs a write on the thread that commits | 12.4 | 36.4 | 70.2 |
| Bytes sent for a write | 1,615 | 1,761 | 2,201 |
| **Scatter and sender, with LZ4** (f034cdfe): writes a second | 83,900 | 81,600 | 68,100 |
| µs on the thread that commits; on the sender | 9.9; 2.6 | 9.6; 9.5 | 10.3; 13.5 |
| **Without LZ4:** writes a second | 81,400 | 79,700 | 73,800 |
| µs on the thread that commits; on the sender | 10.1; 2.0 | 10.6; 3.9 | 10.7; 5.9 |
| Bytes sent for a write | 1,862 | 2,167 | 2,858 |

So with 66 machines the scatter by itself took a write from 70 µs to 24, and leaving out LZ4 took it to 17. The thread saves no CPU, but takes a third of that out of the commits' way.
This profile has no LTO, which probably overstates what LZ4 costs, and the ids are random, which understates what it saves.

The sender's cost still grows. A fan-out's op is copied for each follower that has one of its ids, and each follower is written to once a tick, at about 13 µs.
At 10,000 writes a second over 200 connections:

| Storage machines | 3 | 66 |
|---|--:|--:|
| Before: µs a write; p50 and p99 of a commit, ms | 35.6; 7.0, 18 | 93.2; 20.9, 48 |
| Now: µs to commit and to send; p50 and p99 | 32.1 + 2.9; 6.5, 18 | 35.8 + 21.8; 6.9, 17 |

Those 32 µs are three times the cost at the top rate, as each attempt then comes in a packet of its own, and is answered in another.

## Tried, and left out

Pacing commits until 256 attempts wait, in place of 64, saved 4 to 12% of the leader's CPU at 10,000 and 20,000 writes a second. It added 2 to 4 ms to the median write.

The scan of the receipts' index is a seventh of the leader's thread. Prefetching its buckets, sixteen at a time, gained nothing: with 5 million receipts a write took 14.1 µs, against 13.4 and 13.8
(the commit "Prefetch the buckets of the receipts' index"). Encoding takes another sixth, and a batch is still encoded three times: for the disk, and for each backup.

Memory levels off. With receipts that live 40 s, at 25,000 writes a second, the whole benchmark held 187 MB after 40 s and 187 to 216 MB for the next 140.

## Turned down

These were reasoned, not built.

| Option | Why not |
|---|---|
| Encode a piece for each range, and send followers their pieces | A post to 100 inboxes touches about 80 of 264 ranges, so its op would be repeated for nearly every id, and stores would have to merge pieces |
| Let the backups publish | Their threads are on the path of each commit too |
| Stores follow their shard's relay | A store's ranges are in many shards until ranges are placed by shard, and it adds a hop that can fail. It is the way to fewer packets: 18 ledgers and 66 machines send 240,000 a second, some 4% of the fleet's |
| A publisher with a port of its own, or one that dials its followers | The first changes the map and every firewall. The second needs a path in each direction, and commands have no address |
| A packed type for a write's ids | They are one flat array already, and short ids need no allocation. Coding them is under a tenth of the leader's thread |
| Executors hold their attempts for a tick | With 560 executors and 18 ledgers, a pair has one write in five ticks |
| Two batches in flight | Recovery counts on there being one, and a longer round only makes the next batch larger |

## A wait that was no queue

On seven lab machines, writes alone were refused for want of commits from about 32,000 a second, while the leader's thread was 57% busy. An executor took all of a commit's time beyond two
rounds for a queue. That included the way there and back, its own turns, and the leader's work between rounds, none of which a smaller window shortens.

The first guess was that members which their hosts stop were the cause. But in the simulation the old rule bears a leader or a backup that is stopped for 40 ms in each 100.
With 20 ms more on the way to the ledger, it refused 60% of a load that the ledger could easily carry.

A leader now tells each attempt how long it had it without its queueing (`leader/requester.rs`). Executors count only the standing part of the rest, above the distance, as they do for reads.
The first form of that excused rounds of any length. A leader that is short of CPU then reported no queue while its rounds grew to seconds, and in the end nothing was answered.
So only 30 ms beyond two empty rounds is excused. With the standing queue alone, windows then swung, and that overload had a p99 of up to 250 ms. So any delay over 20 ms counts at once.
The price is that an overloaded ledger's writes have a p99 of about 115 ms there, where they had 75. None of this has been measured on the lab's machines.

## Decoding the log again

On 49 lab machines, with the sender thread and before that change, writes alone reached 75,000 a second of 180,000 that were offered. Caches fell a second or two behind, and members were replaced under load.
In two nodes' profiles, the ledger's thread spent far more on decoding and dropping records than on encoding them, which commits alone do not explain. Only 512 KB of the log was in memory, or about
a tenth of a second. Each fetch of an older record, and each pass for a follower that lagged, decoded whole batches from the disk.

A busy ledger now keeps about 2.5 s, up to 16 MB by weight. That has a test of its reads, and no measurement on the lab's machines.
It costs each member 60 MB at the top rate, and 9 MB at 3,600 writes a second. It costs no CPU: with 21 machines, on a busier host, 61,800 and 60,100 writes a second, against 62,300 twice without it.
