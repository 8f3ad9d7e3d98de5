# `hence verify` took up to 16 s once ledgers held many receipts

**How it showed.** Late in a whole run of `hence-check`, with 400 MB of receipts in each copy, one `verify` took 9 to 16 s, and copies are promised to agree within 10 s.

**Cause.** Each member decoded and encoded every receipt on the ledgers' thread, a megabyte in a turn. Its scrub then decoded them all again, a megabyte at a time, with turns and pauses between.

**Fix.** A table is written with the sum of its receipts' hashes, and a hash of its blocks (rule 193). An audit adds up those sums, and decodes only the tables at the ends of its stretch. The scrub still reads
every byte from the disk, and checks it against that hash, which goes with the table from node to node. An audit's scrub takes 8 MB at a time.
A `verify` that began while a store was down also read every ledger before it failed, which doubled the wait for one that passed. It now leaves them out, and says so.

With 400 MB of large receipts in each copy, on a crowded host with disks in memory, `verify` took 1.3 s before and 0.5 s after. The whole run of `hence-check` was not repeated.

**What is left.** It cannot be made independent of the size: a disk with one rotten bit differs from a sound one only in what is read. Records that are not yet trimmed are still decoded. Tables of earlier releases have no sums, and are decoded until they expire.
Nor can `verify` pass before a newcomer's copy has ended.

**Tests.** `an_audit_takes_no_turn_for_each_table_of_receipts` and `no_audit_is_waited_for_while_a_store_is_down`. An independent check saw the second fail without its code, and added two that passed: a rotten bit in any of a table's first 300 bytes is found, and so are sound tables that hold other receipts.

**Cost.** A table has one more frame, which earlier releases pass over. Each receipt is encoded once more as its table is written; not measured. During a `verify`, other chores may wait for 8 MB to be read.

## It still took 10 to 13 s, four times

That was in [the third check](../runs/promises-third-check.md). Each thread's time on a core, and its wait for one, were then sampled during a run on three cores that the load alone nearly fills.

| Cause | Fix | Test |
|---|---|---|
| The stores were the last to finish. Their comparison needs 1 to 2 s of CPU in all, but its threads had a low priority, and together got 0.3 to 0.5 of a core. | It has threads of its own, with the ordinary priority, as the ledgers' scrub has. | `a_comparison_has_the_priority_of_a_serving_thread` |
| A newcomer asked for each megabyte only once the last was written. During a `verify`, each such write waited behind 8 MB of another ledger's scrub. | It runs up to eight files ahead of its disk, if that has ample room. It is whole only once they are written. | `a_copy_runs_a_few_pieces_ahead_of_a_busy_disk_and_is_whole_only_once_they_are_written` |
| A node added up its second ledger only after the first one's scrub. Its records could be trimmed by then, and all three members began again. | Sums wait for no scrub (rule 232). | `records_are_added_up_before_they_are_trimmed_however_long_another_ledger_is_scrubbed` |
| The members went on with the last try, and the new one queued behind it. | A new try ends the last. | `a_member_drops_its_work_for_an_audit_that_has_begun_again` |
| Copies were made for nothing, after [a thaw](thawed-backups-replace-their-leader.md). | See there. | |

The first and the last were seen in runs. The others were found by reading, and shown by their tests. A node also scrubs two ledgers at once, into memory that it uses again.
`verify` reads and compares all that it did, and waits for a copy just as long as before. On one core beside four busy loops, comparing 600,000 keys took 1.3 s at the low priority and 0.65 s at the ordinary one.

**Cost.** On a machine with no core free, a comparison takes a whole thread's share from requests, and not a third of one. Other chores may wait behind 16 MB of a scrub, and eight files of a copy. Neither was measured.

## The whole run again

The whole run was repeated once with its seed, 1110550, on three cores of a machine whose load average was 55 to 85. That build had all these fixes but the first. It kept 24 promises over 1.7 million operations,
and **missed convergence twice**.

| Fault | Before | After | What took the time |
|---|--:|--:|---|
| Fail 20% of stores' reads | 11.3 s | **12.5 s** | Two stores were not yet whole after 4.8 s, and each `verify` took about 4 s |
| Restart storage nodes in turn | 12.8 s | 8.0 s | |
| Fail all ledgers' reads, restart | 12.9 s | **11.7 s** | All four ledgers had failed over to the same three nodes, which had most of their receipts to copy |
| Outlast requests' time limit | 10.4 s | 8.7 s | |

In the third, former members with whole copies were back within seconds. A leader handed over to one of those (rule 192), but the other two newcomers went on copying. That has
[since been fixed](newcomers-copy-though-members-are-back.md).

With the first fix too, on a2b2ecd, the same run met the limit after every fault. The nearest was that of the stores' reads, at 9.2 s, so the margin is small.
