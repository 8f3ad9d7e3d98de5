# `hence verify` took up to 16 s once ledgers held many receipts

**How it showed.** Late in a whole run of `hence-check`, with 400 MB of receipts in each copy, one `verify` took 9 to 16 s, and copies are promised to agree within 10 s.

**Cause.** Each member decoded and encoded every receipt on the ledgers' thread, a megabyte in a turn. Its scrub then decoded them all again, a megabyte at a time, with turns and pauses between.

**Fix.** A table is written with the sum of its receipts' hashes, and a hash of its blocks (rule 193). An audit adds up those sums, and decodes only the tables at the ends of its stretch. The scrub still reads
every byte from the disk, and checks it against that hash, which goes with the table from node to node. An audit's scrub takes 8 MB at a time.
A `verify` that began while a store was down also read every ledger before it failed, which doubled the wait for one that passed. It now leaves them out, and says so.

With 400 MB of large receipts in each copy, on a crowded host with disks in memory, `verify` took 1.3 s before and 0.5 s after. The whole run of `hence-check` was not repeated.

**What is left.** It cannot be made independent of the size: a disk with one rotten bit differs from a sound one only in what is read. Records that are not yet trimmed are still decoded. Tables of earlier releases have no sums, and are decoded until they expire.
A newcomer's copy is no faster: in that run it took 10 to 20 s, and `verify` cannot pass before it ends. No test shows that, as it depends on the machine's speed.

**Tests.** `an_audit_takes_no_turn_for_each_table_of_receipts` and `no_audit_is_waited_for_while_a_store_is_down`. An independent check saw the second fail without its code, and added two that passed: a rotten bit in any of a table's first 300 bytes is found, and so are sound tables that hold other receipts.

**Cost.** A table has one more frame, which earlier releases pass over. Each receipt is encoded once more as its table is written; not measured. During a `verify`, other chores may wait for 8 MB to be read.
