# Repair was slow after a share of all reads had failed

**Partly fixed.**

**How it showed.** A fifth of every store's reads failed for 8 s, with 130 MB a store, on three busy cores. Twenty seconds later one store still had 4,541 spans set aside,
and nine requests waited over 15 s. Nothing was lost.

**Cause.** Each failed block sets aside a span for each of its ids, on every replica, so there are thousands. A store needs about half a second of CPU time to read them again, and was short of it:

- The job ran at the low priority of copies, though requests waited for it.
- The serving thread sorted all those spans several times in each turn, and the job went through every slice of a run for each span.
- In that run `hence verify` was also [hashing every receipt](bug-verify-decodes-every-receipt.md). That this took the rest is an inference.

**Fix.** A reread runs with the large reads, at the usual priority. A union merges, an intersection goes through the smaller side, and a run finds its slices by bisection.

**What is left.** The fault was run twice on each build, side by side, with 1.4 million imported keys, three saturated cores each, and debug builds. The last reread ended 6.1 and 5.0 s after the last error, against 4.9 and 10.4 s before.
The longest read waited 9.1 s, against 14.7. But `hence verify` passed only 19 s after the healing, against 16 and 26, as one run of it takes about 10 s there. So few runs show little,
and the cheaper spans alone showed no gain in two more. The serving thread still goes through all the spans in each turn.

**Test.** `an_intersection_with_one_span_costs_little_however_many_there_are`. The priority and the bisection have none, and nor has what is left, as the simulation has no priorities.

**Cost.** One of a store's two threads for large reads is taken while it rereads, and that work is outside the budget for background work.
