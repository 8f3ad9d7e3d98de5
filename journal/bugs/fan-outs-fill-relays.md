# Overlapping fan-outs filled the relays

**How it showed.** 200 posts of 5 KB to the same 10,000 cached feeds took storage nodes past 2 GB, and emptied the caches.

**The cause.** A key that two fan-outs reach in one tick gets its own copy of their ops, and each copy is encoded in full.

**The fix.** The copies of one message may weigh 8 MiB. After that such a key's change has no ops, and caches drop the key. No node then passed 233 MB.

**Tests.** `fan_outs_to_the_same_keys_make_a_small_message_and_leave_no_stale_row`.

**What it cost.** The dropped keys are missed at their next read. Relays' messages have a new meaning.

**Found by** an independent test.
