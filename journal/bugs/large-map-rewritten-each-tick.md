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

## A miss of a large map held up other apps

**How it showed.** A map that has been dropped is missed at each whole read, and the cache server spent about half a second of a barely optimised build's CPU on each 12 MB. Other apps' misses waited.

**Cause.** A set or map was a tree wherever it went. The server built that from a store's answer, copied it to apply a change, walked it to weigh, pack and send it, and dropped it, with an allocation for each element.

**Fix.** Its elements now lie end to end, in memory as in a message, with changes kept beside them (`lattice/src/packed_map.rs`). A store's worker packs them, and the shared threads only check and copy bytes.
So a large map costs them little more than a register of its size. On three cores, the other app then waited 195 ms at most, where it had waited 0.8 to 1.0 s on two.

**Tests.** `a_large_collection_that_was_missed_is_received_cached_and_sent_on_without_being_taken_apart` counts allocations: a map of 200,000 fields took 703,180, and now takes under 1,000. `it_behaves_as_a_tree_does` checks the new form.
The first replaces an expected failure which asked that no turn pack over 4 MB. Not to cache such a map would have passed that, and spared only the packing.

**Cost.** Sets and maps have another form in messages, and none on a disk. A store copies each value once more, and a member's stamp takes two more bytes. Not measured.

**An independent check** compared 2,400 reads and writes of sets and maps with a model, across an upgrade of a real cluster, and gave the decoder a fuzz target. No answer was wrong. It found that packing had made
[many ops on one member](repeated-add.md) dear again, which is fixed. It accepted the replaced test: the other app's longest wait was 194 ms, and 241 ms in a control with small edits, which leave the map cached.
To receive, cache and send on 12 MB still took 130 ms of a barely optimised build, which is among the delays between apps that `SECURITY.md` names.
