# Edits to one large map could keep a cache server busy for good

**How it showed.** A field of 5 KB was put fifty times a second in a cached map of 12 MB. Other apps waited for seconds, or got 503.

**Cause.** A change that does not fit a patch of 4 KB has the whole collection unpacked and packed again. That took several ticks, and there was one in each.

**Fix.** A cache writes at most 4 MB of large sets and maps again in a second, over all its keys. Past that it drops the entry. The work then falls on reads, which are rationed and shared fairly.
Larger patches would have cured only changes up to their size, and every read of a page copies the patch.

**Test.** `a_large_map_is_dropped_if_it_would_be_written_again_in_each_tick` in `crates/cache/tests/costs.rs`.

**Cost.** A cached collection of over 4 MB is missed again after each 4 KB of changes. Not measured.

**An independent check** found the same in feeds, whose rows are copied for each change: one `appendMany` a tick could have a whole cache copied each time. Feeds of 256 KB or more now
draw on the same allowance, at a 32nd of their size (`large_feeds_are_dropped_if_too_many_would_be_copied_in_each_tick`). Shorter ones draw at a 256th, so a cache copies at most
1 GB of them in a second, and then drops those that change. The same test shows that. No call was seen to be held up by them, and the cost was not measured.

**On a crowded machine** other apps can still wait over a second. A map that has been dropped is missed at each whole read, and the cache server spends about half a second
of CPU on each 12 MB, mostly in building and dropping its tree. On two idle cores the longest wait was 0.8 to 1.0 s. No fix was tried: it needs that work off the server's thread.
Not to cache such a value would spare only the packing: the same thread decodes it and sends it on. `known_issue_a_large_map_that_was_missed_is_packed_in_one_turn` shows it.
