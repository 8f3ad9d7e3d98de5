# Retired keys, streams of changes, gained guards and the Python client

An independent check by a model that wrote none of them, from the guides alone, on the trained build of ce2a1cd0. It found no wrong answer. The scripts were one-offs.

## Under faults

Six threads shared one Python client on a local cluster with two ledgers. They put, deleted, dated and retired 1,500 records, read and wrote a balance, and sent
earlier mutations again under their keys. Meanwhile ten random nodes or executors were killed, and the cluster was rolled by `hence upgrade`. Deploys added a stream and
a guard, took the guard away, and added it again. Each of the stream's two shards had two readers, which were also killed.

| Run | Mutations acknowledged | Retired keys | Wall clocks |
|---|--:|--:|---|
| 1 | 24,599 | 230 | They never jumped, because my script set them wrongly |
| 2 | 18,430 | 175 | All were 40 days fast for 3 s, and later an hour slow for 3 s |
| 3 | 13,631 | 145 | The same |

In every run:

- No call failed, each mutation counted once, and each retry got its first result.
- The balance lost updates while it had no guard, and none from 3 s after the deploy that gave it one. The time before that was not checked.
- No new session read a key after its `retire` had been acknowledged, and a key that was to expire in 30 days stayed.
- The receiver came to equal the register 30 to 31 s after the load, which is the documented delay of an expiry.
- After a restore, 600 retries got their first results, puts to the retired keys were dropped, and a new stream had every record within 2 s.

## Large keys and rebuilt stores

A set and a map of 30,000 elements, two feeds and a counter were retired, and then written again. Each of the three storage nodes was wiped in turn, and the cluster restarted.
The keys stayed empty, their neighbours stayed whole, and `hence verify` passed. The Python client refused NaN and 2^53 + 1, and reported a 5 MB body as not applied.

Not tried: the Python client with HTTPS, JWTs or a frozen gateway, and clocks that differ between machines.

## A simulated seed that stopped the cluster

On a build near 03a6d756, `hence-sim 1 --from 36 --focus images` failed liveness. The registry had gone back three times, and then everything was restarted on an old registry again and again within 2 s.
From 15.3 s the storage nodes took the controllers' map for one of a lost history (`control/history_check.rs`), and all six went on saying so. The controllers then granted no lease.
No wrong answer was reported. I did not find why the histories were judged to differ. The seed passed on a build from twenty minutes earlier, as any change of behaviour reshuffles seeds.
