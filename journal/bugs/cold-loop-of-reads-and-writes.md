# A loop that read and wrote one cold set or map got a 422

**How it showed.** An independent test emptied a set of 40,000 by pages of 100. That took 0.1 s if the set was cached whole, and got a saved 422 for CPU time if not,
after 223 misses. So did a loop of `size` and `add` up to 4,000, and one of `get` and `put` on 14,000 fields. A query with 100 `has` took 2.4 s just after its session had added 100,000 members.

**Cause.** A call keeps a key's value with its writes folded in. Whenever that did not answer the next read it was thrown away, all that was cached was copied, and every op was
folded again. A page was also asked for from its start, longer by all that had been removed. So each miss took time for all the writes before it.

**Fix.** Rule 350, in `executor/src/folded.rs`. The kept value is added to. A read takes only what is lacking from the snapshot, and applies the ops on the names that are new, which an index finds.
The size is the snapshot's plus the growth that has been counted. A read of one element that has waited through later writes uses the kept value too, unless they are to that element.
It still begins again from all that is at hand when that is enough, but only after 0, 1, 4, 16 and so on additions, and once 32 MiB have been added.

**Tests.** Three named `rule_350_…` count copies and elements asked for. `reads_of_every_kind_under_an_overlay_are_those_of_the_whole_value` compares with a plain fold, under references,
waiting reads and a cache that comes and goes. `reads_side_by_side_and_in_callees_that_may_throw_are_those_of_a_plain_sorted_map` does so through functions.
On a local cluster 32,000 such reads agreed with a model. The three loops above took 0.4 s, 1 s and 3.2 s, nearly all of it in trips, and the query 0.25 s.

**Cost.** A call that misses under writes holds an index of its ops on that key. All the ops are still folded again for a page or a size that has waited through later writes,
for an element that was itself written meanwhile, and for each page of a request that has had a read that was too large. Those fall under the known issue of calls that still miss.

An independent test attacked the fix on real processes, and found that [the index took too much memory](callees-index-their-sessions-writes.md).
