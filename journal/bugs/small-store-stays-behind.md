# A store with little memory stayed behind, and `hence verify` failed

**Open.** An independent test found it.

**How it showed.** With `--store-memory-mb` at 12 or 2, under writes to large maps on a crowded host, one store at a time was paused for 8 s.
`hence verify` then said for 10 to 60 s that stores were "behind the others", where P49 allows 10 s. With 256 it passed in 1.3 s.

**Repeats.** Five more runs of that workload, with 2, 12 and 256 MB, never gave that message, nor a wrong answer. After all pauses but one, `hence verify` passed within 9 s.
That one took 41 s with 12 MB, while two more clusters and six busy loops shared the same three cores. It is not known which part of the command was slow.

**The likely cause,** from the code and a simulation. A store takes in no records while those that it has yet to fold fill a quarter of its memory. So with 12 MB it catches up only as fast as it folds,
on a thread that has a third of the weight of one that serves. With 256 MB it takes in 64 MB before it must wait. `hence verify` gives a store 5 s to reach its snapshot.

**Test.** `known_issue_a_store_with_little_memory_falls_behind_while_its_folds_are_slow` makes each fold take 20 s, and gets that message.
`verify_passes_while_what_is_not_yet_folded_fits_in_memory` differs only in the memory.

**No fix was tried.** The limit is what bounds a store's memory, and a longer wait in `hence verify` would not meet the 10 s. Raising the priority of urgent folds may help, at the cost of reads.
