# Repair was slow after a share of all reads had failed

**How it showed.** A fifth of every store's reads failed for 8 s, with 130 MB a store, on three busy cores. Twenty seconds later one store still had 4,541 spans set aside,
and nine requests waited over 15 s. Nothing was lost.

**Cause.** Each failed block sets aside a span for each of its ids, on every replica, so there are thousands. A store needs about half a second of CPU time to read them again, and was short of it:

- The job ran at the low priority of copies, though requests waited for it.
- The serving thread sorted all those spans several times in each turn, and the job went through every slice of a run for each span.
- In that run `hence verify` was also [hashing every receipt](verify-decodes-every-receipt.md). That this took the rest is an inference.

**Fix.** A reread runs with the large reads, at the usual priority. A union merges, an intersection goes through the smaller side, and a run finds its slices by bisection.

**A second fix.** A scan read and decoded a piece of the index again for each span, in each run. It now keeps a piece that goes on beyond its span. That serves the merges and comparisons that follow, too.

**Measured.** Three stores with 1.4 million keys each, under reads and writes, in a debug build on a few cores of a crowded host. A fifth of all reads failed for 8 s, four times, which left 26,000 to 62,000 spans a store.
The stores were whole 1.4 s after the last error, and `hence verify` had passed within 2.7 s. With the whole cluster and its load on one core, twice, that was 4.4 and 7.3 s at most.
The earlier build was not run in this way. The time still grows with the damage, so this is no bound for larger stores.

In the [whole check](../runs/promises-third-check.md) that missed the limit after this fault, the stores were whole within 5 s. The rest was ledgers' failovers, and `verify` [reading their receipts](verify-decodes-every-receipt.md).

**Tests.** `an_intersection_with_one_span_costs_little_however_many_there_are`, and `a_scan_of_thousands_of_spans_reads_each_piece_of_an_index_once`, in which a tenth of the ids used to cost nearly three times the whole table.
`stores_are_whole_soon_after_a_fifth_of_all_their_reads_have_failed` bounds the rounds, but passed before too. The priority has no test, as the simulation has none.

**Cost.** One of a store's two threads for large reads is taken while it rereads, and that work is outside the budget for background work. Scans of small spans take room in the cache of the index.

## What is left

`hence verify` still took 20 s to pass after this fault, on busy cores. The simulation repeats that if a store's turns are long. These are the seconds until it passed, with one seed.

| A turn takes up to | With no errors | With 300 more ids | With 3,000 more |
|--:|--:|--:|--:|
| No time | 0.1 | 1.9 | 3.1 |
| 50 ms | 0.2 | 8.0 | 14.3 |
| 200 ms | 0.6 | 27.7 | 47.3 |

So a repair takes hundreds of turns, one after another. By reading, a store rereads, replays and commits the rows of one earlier fold at a time, and errors that last for seconds leave many such groups.
To take them together would change how a store brings its last copy up to date, and was not tried. `known_issue_stores_on_busy_cores…` shows it.
