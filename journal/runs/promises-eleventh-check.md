# The promises, checked from outside an eleventh time

An independent check read the changes since fa4691e3, brought [the list of promises](../promises.md) up to date, and judged what clients sent and got against it.

## The code that was read

No way to lose a write or to answer wrongly was found in these:

| The change | What was looked for |
|---|---|
| A flooded store's batches | A fold, a merge or a range's move between a read's admission and its answer. The batch holds its generation's rows, and its answers are valid only up to that generation's end at the time. A read error gives the read back, or names another replica |
| The cache's table of expected keys | A change or a cut that is forgotten, now that most keys have no run of changes |
| The index's huge pages | A page that is made after slots were written. The kernel keeps its contents |
| Loaded ledgers | A rule of safety that depends on the longer wait, or on which move is chosen. A successor leads only if it is fit to |
| The refusal of held-up clears | An expiry that is passed over for good. Cursors are forgotten when a deletion begins or ends |
| The executor's split | A verdict, a callee's failure or a want of memory that is now acted on otherwise, line by line against the old code |
| The search of a memo's text, and its recall | A string or an inner object that passes for the field. The recall changed only in what it prefetches |

The split of the runtime's engine was not read.

**One changed test was looser.** 41800f3b replaced the simulation's test of a frozen relay with one that is stricter about lost keys, but allows 740 first misses where 100 were allowed. The old test now stands beside it.

## Six new faults

No test on real processes wrote fast enough to load a ledger, or showed that a store had read in batches. The "flood stores" and "load ledgers" faults add clients that each own some counters, and so know the one right answer to each read.
Each fault prints how many keys were read in batches, or how many writes a second a ledger had, as both depend on the machine.

Two of them were tried on a debug build without rule 910. Each of the two got a wrong count, and 13 other promises failed.
