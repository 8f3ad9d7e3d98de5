# A relay fetched one gap again and again, and had a table with no bound

Both were found by [reading](../runs/read-by-a-newcomer.md).

**A gap of over 4 million keys** does not fit in what a relay keeps. When the ledgers had sent it, the waiting cache still had no replay, so the relay fetched it again, until it was 30 s old.
The relay now notes how far back it could keep, and a cache from before that starts empty at once. Test: `a_gap_with_more_keys_than_can_be_kept_is_fetched_only_once`.

**The keys that live queries wait for** were bounded at each gateway, but not at a relay, which may serve a thousand. Its table of cached keys had a bound already.
The keys of live queries may now take a quarter as much. A machine whose keys do not fit is sent the tag of every write, and its cache server picks out its own, so no live query fails or misses a change.
That costs such a machine 16 bytes for each key that its shard writes. Test: `a_machine_whose_tags_do_not_fit_is_told_of_every_write…`. The simulation's relays with little memory meet it too.
