# Independent tests of the fixes after 424dc34a

Six testers who had not written the code each read a group of fixes, and had about half an hour to break it on a debug build. **They made thirty finds, and most were faults that a fix had brought.** One of those lost an acknowledged write. Every fix had passed its own case and tests first.
The files in [`bugs/`](../bugs) say what was done about each.

| The fixes | Finds | What held |
|---|---|---|
| Stores, moves, commands and Murmurline | 7. The first fix of a missed follower was broken in three ways, and was replaced. An export's date was refused by its own cluster | 19,148 calls of Murmurline under 71 faults, across an upgrade. 26 exports while stores of both releases were killed |
| The top level, secrets and `ctx.maxLag` | 3. Nine ordinary uses of listed packages were refused, ajv's custom keywords among them. Five contrived counters in listed packages repeated ids | 141 forms of counter, of which none without a package got through. 57,000 random writes with no crash. 420 reads under pauses, none stale |
| Routes' receipts, the clients and the order of edits | 5. Two ways for a retry to apply again after an import. A slow deploy was starved by other commands | 8,655 requests of routes, retried through an upgrade, going back, finalising, deploys, a restore and an import. 2,048 forks of the Python client |
| Dates, and calls that cross a deploy | 5. **A slow call that had read only other keys lost its write** (21 of 21). Three ways for a slow call to get 504 | 317,000 calls that raced short dates, with 52 faults and three rolling upgrades |
| Indexes and streams | 6. An unbuilt index held up other jobs and watches. The parts of an export shared a file's name | 32,633 writes and 1,079 pages under 56 faults, twice across an upgrade and back |
| Clocks, leases and old disks | 4. Letting the date catch up with the ledgers let failovers push it ahead. A send could still leave after a pause | 103 rounds of kills, freezes and stops, in which no sound cluster waited for an operator |

Their reading of the changed tests, and a later review, found four that were looser: the simulation's new checker of dates, its excuse for `token_too_old`, the indexes' random steps, and the check of an index that an executor finds changed. All four were made strict again.

## The repairs, tested in turn

A seventh tester then had half an hour on a release build of e49fa541, which has the repairs of those thirty. It made seven finds, so the repairs were no safer than the fixes had been.

| Find | What was done |
|---|---|
| **A slow call that had read over 10,000 other keys lost its write** | Fixed in 9221d747 |
| **A memo lent an expiry to an undated key that was then cleared, and a later add was dropped** | Fixed in a17cafd9 |
| Under a pause, a run with a lead found a live key empty | Fixed in 1af6ea4f |
| After a rollback, a slow call's callee crossed its guard | Fixed in be3a8c77 |
| One deploy that lacked a renamed function stranded its old jobs | Fixed in 17ee6f4c |
| Four more contrived counters in listed packages repeated ids | Two are refused since 47f60480. Those on nunjucks' default environment are open |
| Nine unusual places for a constant hid its change from an index | Open |

What held: 28,667 calls that raced dates under 15 faults, 27 ways of reading across a key's date, 96 racing commands, and eight slow readers across a SIGTERM.

## What was not tried

- The repairs of those seven finds had no further tester. Nor had the fixes of visitors' memory, of guards' hashes in backups, of `hence each` or of `hence upgrade --check`.
- Nobody outside tried a controller's edits after an unseen pause, or an index's definition across finalising.
- Dates were not raced with live queries, streams, imports or restores.
- No real power cut, reboot without NTP or slow link was used. HEAD, the hooks and cut-off executors' caches were only read.

## Leads

- An import saves a stream's waiting deletions before it commits, so a reader that is already on the new cluster might get one too early.
- A write with a date looks its key up, and so may get 503 on an id that storage has lost.
- A rollback to code from before finalising may let a slow clear revive a retired key.
- A hook that shows `too_many_watches` may not be tried again when a plain watch makes room.
- A cookie of 40,000 bytes fails every call of the Python client, and is not dropped.
