# A cache that missed the map kept a lost history's rows

**Found by** an independent test of the known limits.

**How it showed.** Every disk went back to images, while large packets from the controllers did not reach a machine with executors. A request there read one key as the lost history had written it, and another as the images had it.

**Cause.** A node dropped its cache only when a map with the new start reached it. Its relay meanwhile moved the old rows on to the new history's frontier.

**Fix.** A relay says which history it is of before it sends any frontier. A cache server that is of an earlier one starts afresh, as it would on getting the map.

**Test.** `a_cache_starts_afresh_when_a_relay_is_of_a_later_history_than_its_map`.

**Cost.** A few bytes in each subscription. An upgraded cluster has the fix once it is finalised.
