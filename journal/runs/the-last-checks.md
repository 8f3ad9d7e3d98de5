# The last checks

These ran on the release build of 5767c69c, unless a row says otherwise. Since then the product has changed only in `hence import` (a1e52a50).
**They found no lost write and no wrong answer.** Several limits on time were missed.

**The cores were not quiet.** Each check had cores of its own, but simulations ran on all of them at idle priority, and the machine's load was over 200, and up to 500 at the end. So it is not known which of the limits on time would hold on a quiet machine.

| Check | Result |
|---|---|
| An independent record, under faults and operators' commands | Held, in about 770,000 checks. A second reader had first tightened its model of dates. It still passes any key that has eight dates |
| An independent roll from 424dc34a, back, and forward, under faults | Held |
| `hence-check run`, in three shares on eight cores | One passed. One failed only `convergence`: `verify` twice took just over its 10 s. One failed by [a fault of the check](../bugs/checker-never-listed-its-ids.md) |
| That share again, with the check mended, on three cores | `streams` holds. It fails `progress`, for a wait of 20 s and a query of one set that took too long, and `convergence`, at 12 s |
| The same from 424dc34a, upgraded to this build, in three shares on eight cores | **All three fail on time alone.** Two fail `progress`, with waits of up to 24 s as relays were killed under large caches, when gateways were short of CPU. Two fail `convergence`, at 10.1 to 11 s |
| Those two faults of relays, once, on twelve cores of a quieter machine | Passed. No call waited over 0.8 s |
| The whole check under overload, on four cores each | **All three fail `progress`.** In one, 61 of 756,000 checks failed. One was cut short after 16 faults, as a call waited 17 s. The third also met that fault of the check |
| 20 more scenarios of faults and operators' work | All passed, on a `quick` build of 08354862 |
| Folders, backups and exports of the four earlier releases | Their tests pass. Those of 282b1eab are folders only |
| `scripts/demo` in a fresh clone of a1e52a50 | Passed |
| [The evening](a-fifth-evening.md#a-second-run), with 3,000 nodes | Missed |

## Independent cases

| Table | Pass | The rest |
|---|--:|---|
| Lost data | 18 of 18 | |
| Leaks | 18 of 19 | One [cannot set its race up](cases-that-fixes-keep-from-starting.md) any more |
| Wrong answers | 38 of 39 | Likewise |
| Outages; other promises | 26 of 26; 14 of 14 | |
| Limits | 20 of 22 | The old expiries' case fails, at 39 s. The returning zone's was too busy on six cores, and passed on twelve |
| Bugs that were fixed earlier | 303 of 307 | One cannot set itself up any more. Three passed when run again alone |
| Still older bugs | 25 of 25 | |
| Those of the above about imports, exports and moves, again on a1e52a50 | 41 of 41 | |

Of those three, one had 447 requests refused, and one a 504, beside three other clusters on five cores. Both also failed so in an earlier run of that kind. The third ended in its own set-up, with an error that was not kept.

## Seeds

Of 10,000 unused seeds from 9200000, spread over every focus, three failed. None of the failures lost a write or gave a wrong result. All three are open.

| Focus and seed | What failed | Cause |
|---|---|---|
| `all`, 9202532 | `ctx.now()` was 4.8 s ahead, where 2 s are allowed | The cluster was ignoring its clocks, and lost power 19 times in five seconds. Each new leader starts a little ahead, and there was no trusted date to return to |
| `ordered-feeds`, 9200145 | An import ended with "another import has taken the place of this one" | A controller that was cut off had yet to hear that the import had begun, and refused its end by that old map. It should have waited |
| `sends`, 9200017 | Four sends were still waiting 15 s after the healing | Gateways refused them as their windows for that origin stayed full. Why they stayed full was not traced |

An earlier series of 1,200 had one failure, which was [the simulation's own](../bugs/a-forgery-that-forged-nothing.md).

## What the fixes cost

This is `steady.json` at 20,000 requests/s, on eight cores of a machine that ran nothing else, in turns. The optimisation profile was not recorded again.

| Build | CPU for a call, µs | Reads' p99, ms | Writes' p99, ms | Seconds that the host kept it waiting |
|---|--:|--:|--:|--:|
| 424dc34a | 152; 144; 201 | 5.9; 5.7; 7.9 | 17; 16; 20 | 16; 149; 10 |
| 8257eb46 | 150; **254**; 174 | 8.4; **140**; 7.5 | 21; **134**; 19 | 60; 444; 1 |

**The second of the new runs failed its limits.** The host took by far the most in that one, which is the likely cause, but not a proven one. The runs vary too much to show a cost or a gain.

## Found too late

An independent test of a1e52a50 found no missed or invented deletion. But a named import that is paused while an identical command finishes then says that the import "was made with other lines".
It compares its input with the map from its own start, which lacks the import's end. No data is harmed. It should fetch the map again.
