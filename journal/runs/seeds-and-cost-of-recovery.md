# Unused seeds and the cost, after backups and admission

An independent check of the changes since 282b1eab: backups, restores, admission, and isolated calls.

## Speed

282b1eab and b4a1835e took turns, three times each, on a virtual machine of 32 cores that ran nothing else. The system had 8 cores, default settings and no backup.
The load was the yardstick's `evening.json` at a third of its size: 8,325 users for 30 s, at 30,000 requests a second, with four executors killed.

| Run | Commit | CPU for a request, µs | Of that, in gateways | Reads' p99, ms | Writes' p99, ms | Memory, MB | Waits for the host's CPU, s | |
|--:|---|--:|--:|--:|--:|--:|--:|---|
| 1 | 282b1eab | 187.2 | 44.4 | 26.0 | 36.3 | 2,277 | **24.4** | **Failed** the reads' limit in three windows, on a busy host |
| 2 | b4a1835e | 174.8 | 42.7 | 7.17 | 18.5 | 2,221 | 1.8 | Passed |
| 3 | 282b1eab | 180.2 | 43.5 | 7.03 | 18.2 | 2,204 | 1.4 | Passed |
| 4 | b4a1835e | 161.7 | 40.2 | 6.75 | 18.2 | 2,284 | 1.6 | Passed |
| 5 | 282b1eab | 173.1 | 42.1 | 7.03 | 18.2 | 2,314 | 1.3 | Passed |
| 6 | b4a1835e | 127.4 | 32.9 | 6.12 | 16.8 | 2,242 | 0.1 | Passed |

No run had an anomaly or a refusal. **No cost shows, and no gain is proved.** The median CPU is 10% lower, but b4a1835e's own runs differ by more than that.
In the last, the host was quietest and every role was cheaper. As the host counted whole runs, with the driver and the loading, the medians were 488 and 486 s of CPU.

Not measured: the commits after b4a1835e, among them the check of a token's history; the top rate; cold data; and a cluster that keeps a backup.

## Seeds

Each series ran the first seeds of each thousand from 20000000 to 20007000. The build was changed as fixes came, and no seed was run again on a later one.

| Series | b4a1835e | 4baef95a | 48efefeb | d074c638 | 2c98a091 | 55ce76e2 | 3b1d1528 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `all` | 600 | 1,200 |  | 600 | 1,200 |  | 1,200 |
| `images` | 120 | 240 |  | 120 | 120 | 120 | 240 |
| `backups` | 120 | 120 | 120 | 120 | 120 | 120 | 240 |
| `restores` | 80 | 80 | 80 | 80 | 80 | 80 | 160 |
| `repairs` |  | 160 | 80 | 80 | 80 | 80 | 160 |
| `ledger-reads` |  | 200 | 100 | 100 | 100 | 100 | 200 |
| `deletions` |  | 200 | 100 | 100 | 100 | 100 | 200 |
| `lost-ledgers` |  | 200 | 100 |  | 200 | 100 | 200 |
| `callees` |  | 120 |  | 60 | 120 | 60 | 120 |
| `caches` |  | 80 |  | 40 | 80 | 40 | 40 |
| Total | 920 | 2,600 | 580 | 1,300 | 2,200 | 800 | 2,760 |
| **Failed** | 3 | 0 | 0 | 0 | 0 | 0 | 0 |

That is few: [earlier runs](simulation.md) found some faults only once in 50,000 seeds. Nor did these meet [a stall](../bugs/restarted-controllers-skip-the-chosen-map.md) that seed 1619 found meanwhile.

Those three failures were traced, and two from an earlier run of 7cac8eba. All missed a deadline, so none was checked to its end.

| Seeds | Cause | Now |
|---|---|---|
| `images` 20000032, 20000076, 20000092 | A ledger's new epoch was sent out before most controllers had synced it. Within 10 ms all lost power, and the registry was an old one. The next era's map had the epoch before, so the ledger waited for an operator | Fixed in 9af88d77, after another check found the same |
| `backups` 2018 | Two of five controllers were destroyed, all restarted, and a sixth joined with no copy of the map. `recover_after` needed over half to have copies, and three of six had | Fixed in 21672144, where half are enough. With that one comparison changed, 7cac8eba passes the seed |
| `backups` 3238 | A ledger had 50 MB of receipts in over 600 tables. A scrub reads 4 MiB/s, and one pass took 24 s. The simulation wants two to end within 30 s | The rate is as documented, and nothing had stalled. Neither it nor the limit was changed: it is a [known issue](../../docs/known-issues.md) |
