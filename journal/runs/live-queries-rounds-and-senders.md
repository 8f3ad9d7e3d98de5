# An independent check of live queries, rounds, patches and sender threads

By someone who wrote none of them, on 60d156b6 in the dev profile, and again with the fixes of f699e2c2. The host was shared, with a load of 50 to 440 on 32 cores.
The drivers were scripts for Node 20, and were not kept. **No run showed a wrong answer, a missed barrier, a session that went back or a revoked credential that was served.**

## Found, and fixed in f699e2c2

Each has a test that fails without its fix.

| Bug | Before | After |
|---|---|---|
| A batch kept its results uncounted until its last query had run. 150 callers with no credential each watched 256 results of 66 KB | The gateway's process grew to 2,423 MB | 86 MB, and 119 with 600 callers |
| A batch ran to its end after its client had hung up, which the client does after each write. One with 100 costly watches wrote for 8 s | 56 writes and 6 updates, up to 2.2 s apart | 200 and 18, up to 0.55 s apart. One run each |
| A query of a batch that got `too_many_keys` had no read set | No write woke it | It is tried again every 5 s |

Left as it is: a query that runs for longer than its relay looks back, 32 ticks, is woken once in doubt, and then rests for eight times its CPU. One that ran into the limit of 1 s showed a write after 7 s.

## Runs

| What | Result |
|---|---|
| 16 reads and writes of all seven kinds, with clears, reverse pages and `below`. Each read directly, by a memo, a nested memo, remote callees, a callee that throws and a memo that throws. Two shards, six gateways, an optimized build of about the same commit | 90 of 96 woke. In the other six the write itself was refused: the script asked for an expiry through a computed name. Asked plainly, an expiry woke its wait |
| Waits across a secret that was set, changed and removed, added ledgers, changes of shards and routing, an app stopped and started, one deleted and deployed again, an import, and calls past the limits of memory and size | All right |
| 12 serving machines, so with groups and carried heartbeats, and 97 kills, pauses and changes of shards in 6 minutes | 2,089 barriers with 25,032 reads at all gateways; 43,146 results of watches; 2,246 waits on keys that were written once; 40 revoked keys and as many new secrets. No anomaly. One command failed, and the script did not keep its message |
| The same with the fixes, and 39 faults | 1,056 barriers, 20,346 results, 979 waits and 18 revocations. No anomaly, and no failed command |
| `hence-sim --from 720000`: 16 seeds of `watches`, and 40 of `barriers` | Passed |

`hence-check run --colocated` ran with the fixes:

| Seed, gateways, cores | Faults | Result |
|---|---|---|
| 7201, 27, two | It stopped after the first | **Failed** progress, and convergence by 0.5 s. A read took 8 s with no fault |
| 7201, 27, six | Six, below | **Cut off** by our limit of three minutes, of which starting took two. With no audit it has no verdict |
| 7202, 6, two | It stopped after the first, stalled senders | **Failed** progress: writes through chains of callees timed out. A read took 3.6 s with no fault, and `hence status` warned of late turns |
| 7201, 27, six | Gateways parted and stranded, controllers killed and reset, etcd restored, users' keys rotated | Passed: 23,904 operations |
| 7202, 6, two | 14: stalled senders, old disks and images, etcd emptied and taken back, rotations, imports, a frozen gateway | Passed: 18,188 operations |

The last two repeat the two before them with the same programs, seeds and settings, to see whether want of CPU was the cause. The whole test suite had shared their cores, at a load of about 400, and now did not.
The worst read with no fault fell from 3.6 s to 0.27. The first run, of 38 nodes on two cores, was not repeated on two. Both failed runs kept every other promise.

## Read, and nothing found

Rounds and delegates; carried heartbeats; patches; wakes in relays and cache servers; held requests and paced lists; offloaded links; held changes; `Cache::push`; scans by place; hedging.

## The changed tests

| Change | As strict? |
|---|---|
| c8b77afc, c7259f97, 989d0926, fb691d40, 7cf7f86e, fc8406e8: more faults, and the same ones rearranged | Yes |
| dc9ef319: two races of rule 50 | Yes, by reading. That they fail without the rule was not repeated |
| dcc70d1a: the messages of rounds, and barriers in the simulated fleet | Yes, with one more limit |
| b1623284: executors for a loaded machine | Stricter: 600 ms in place of 5 s |
| 5820e428, b8e26e4e, 4d5e77c3, f5ce957b: watchers and users in the check, and the page's late timeline | Yes |
| e20f6d79: budgets of fleets over 1,000 machines | **No.** They are ten times the packets and four times the bytes, on an assumed cost. A pass there says nothing of the earlier budgets |
| 0b153b18: URLs against Node | Not quite. It compares a third slash again, but left out 0.15% of the URLs with nothing in their place. `runtime/tests/web.rs` now pins both of those corners |
