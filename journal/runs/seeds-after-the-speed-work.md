# The fixed seeds after the speed work

Ordered feeds, relays' moves, levels, a store's reprieve and the clock's bound changed what each of the test command's seeds does.
This file has each seed that then failed, and its cause.

## Seed 36 of `--focus images`, at 03a6d756: a forgotten cold start came back

All six stores waited for a map. They had stopped the cluster for a lost history, though nothing was lost. The fault is older than these changes.

| Time | What happened |
|---|---|
| 14.31 | A cold start takes its era from the wall clock's second. It writes maps of rounds 37 and 39 to the registry, and no disk has either yet |
| 14.32 | All lose power, and the registry goes back |
| 14.52 | A second cold start finds no trace of the first, and takes the same era. Its map, of round 37, is chosen and sent to the stores |
| 14.58 | All lose power, and the registry is restored to a snapshot that has the map of round 39 |
| 15.33 | That map has the highest rank, so the third cold start builds on it. It lacks the second start, which the stores know of |

So a map outranked a chosen one without having been made from it, which the controllers' agreement must never allow.

| Option | Verdict |
|---|---|
| Wait for the wall clock's next second before a cold start | Adds up to a second to every start, and does not help when the clock is behind the last era |
| Put the fraction of the second in the round | Has the same gap, and changes every seed |
| Save the era on most disks before writing to the registry | Complete, but adds a round of disk writes and a field to the saved copy. Not built |
| Overwrite a map in the registry that has the newest map's era but not its start (rule 1070) | Chosen. It acts only in this situation |

With rule 1070 the same seed passes, and so does `rule_1070_the_map_of_a_forgotten_cold_start_is_overwritten`.

**What is left.** A controller whose own disk has nothing of that era cannot recognise the forgotten map, and the others take the map from it.
The storage nodes then stop the cluster as they did here. No seed has shown that, but `known_issue_a_forgotten_cold_start…` does, if that controller starts first.

## The other seeds

No other seed of the test command failed. With the fix, seeds 0 to 299 of `--focus images` passed, and at 2e7d3853 so did seeds 0 to 1,999 of the main series.

## Other failures of the test command

| Failure | Cause | Fix |
|---|---|---|
| The type check of `api/index/index.js` | A variable's type depended on itself | It has a type |
| `a_burst_into_half_warm_caches…`, by 9 ms | The simulation could no longer read functions' costs from their log lines, and charged none | 2e7d3853 |
| The OpenAPI document lacked `awaiting_turn` | The two were added side by side | It is listed |
| `no_reader_of_an_anchored_ledgers…` never started again, once in three runs | On the crowded host two ledgers left slow members after the controllers' images were made. Their newer files were then ahead of the registry, and they rightly waited for `hence ledger recover` | That test and its like set up again if a ledger has moved, before they assert anything |
