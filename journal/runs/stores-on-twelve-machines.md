# Stores that hold four times their memory, on twelve machines

3a8b790 and f9e338a, one after the other on the same virtual machines, **one run each**. Their processors differ by up to a factor of
two, and their traffic goes through tunnels that use their own cores.

| Machines | Roles |
|---|---|
| 12 of 2 cores, in three zones | `storage`, with `--store-memory-mb 512 --range-mb 512`, and two ledgers in all |
| 3 of 4 cores | `etcd,controller,gateway,executor`, with six executors in all |
| 1 of 8 cores | The driver, from a build with the new benchmark in both cases |

A storage machine has 8 GB. We set `vm.nr_hugepages=3100`, which nothing used, so that **1.6 GB was left** for the node and the kernel's
cache together. Each store then held 6.1 to 7.0 GB (3a8b790: 6.9 to 8.0). The data was `--users 200000 --posts 55 --archive-bytes 2000`:
22.9M keys, with 100 follows a user. 3a8b790 ran Murmurline as of c72b85d, which has no memos. No run gave a wrong answer or refused a request.

## Loading

| | 3a8b790, through calls | f9e338a, by `hence import` |
|---|--:|--:|
| Time | 546 s | 141 s |
| Keys a second for each store, of its 5.7M | 10,500 | 40,500 |
| Bytes written for each byte stored, on machines with no ledger | about 10 | 2.9 to 3.1 |
| A node's heap afterwards | 580 to 710 MB | 110 to 205 MB |

The import came from one driver, whose 26 GB left it three times, at 590 MB/s. A store used 40 to 65 s of CPU, so the driver's link is the likely limit.

## Cold reads

`--rate 3000 --cold 1 --mix reads`: pages of users who have not been seen, and threads from the archive. A page's posts are the
recent, small ones, and a fifth to a quarter of its keys are not cached, so this is cheaper than the wholly cold page of [sorted-runs](../sorted-runs.md).
The costs are the whole storage node's, relay and ledger included, over 20 s. The old stores were still compacting a little.

| For each request | 3a8b790 | f9e338a |
|---|--:|--:|
| CPU | 848 µs | 625 µs |
| Read from disk | 76 KB in 2.8 reads | 58 KB in 4.1 reads |
| Median and p99 | 7.4 and 15.1 ms | 5.4 and 10.7 ms |

## A store is destroyed under load

`--rate 5000 --cold 0.3 --window 10`, with the evening mix. Repair starts 10 s after the loss, and is timed from `hence status`, asked every 2 to 4 s.

| | 3a8b790 | f9e338a | f9e338a, disks held to 3,000 operations a second |
|---|--:|--:|--:|
| The machine | No ledger | The same one | Another, after the first; a ledger's member |
| Copied | 7.2 GB in about 40 s | 6.2 GB in about 8 s | 7.0 GB in about 11 s |
| Rate | 180 MB/s | 750 MB/s | 640 MB/s |
| Reads' p99 before, ms | 12.5 to 13.6 | 8.4 to 10.2 | 8.5 to 10.1 |
| Reads' p99 in each window of the repair | 20.9, 44.3, 33.8, 34.3, 19.2 | **43.3** | **42.5**, 13.2 |
| Writes' p99 in the worst window | 53.8 | 40.2 | 55.3, when the member was lost |

**Repair is four times as fast, but reads are not within their limit while it runs.** Three stores take in over 200 MB/s each, on two cores that
also carry the tunnel. Copies yield the processor to reads, but nothing makes them yield the network or the disk, which we suspect and did not
separate. [On one machine](../copying-and-verifying.md), reads' p99 stayed under 18 ms. These runs were before e253a21, which lowered copies' priority further.

With ten stores left and the disks still held, `hence verify` found three identical copies of all 22,905,085 keys in 18 s.

## Limiting the rate

We then added `--copy-mb-s`, and repeated the load on a new set of the same machines, with 8fa9312 and that setting. The import took 133 s.
In one run of the same traffic, with 5 s windows, one store was destroyed with the limit set, and another a minute later without it.

| | `--copy-mb-s 105` | No limit |
|---|--:|--:|
| About 6.5 GB, to three stores, in | 27 s | 7 s |
| Rate | 240 MB/s | 900 MB/s |
| Reads' p99 in the worst window of the repair, against 9 before | **11.6 ms** | 64.5 ms |
| Writes' p99 likewise, against 17 | 18.7 ms | 84.5 ms |

The first store was a ledger's member, and writes' p99 was 68 ms in the window of its loss. Lower priority alone did not help, and a limit does. **So we have 300 MB/s, or reads
within their limit, but have not shown both at once**; a limit of about 150 probably gives both, and was not tried. The default stays unlimited, because any fixed number is
wrong for most machines, and a store that comes back empty is a single target that a limit would hold below its old speed. The better design lets
copies take what reads leave of the disk and the network, as they do of the processor.
