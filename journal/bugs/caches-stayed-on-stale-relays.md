# Caches stayed on relays that were far behind

**Found by** [a run on 500 machines](../runs/a-third-evening.md), in which 17% of calls were refused as a zone returned, and then by an independent test of nine relays.

**How it showed.** After a zone had been cut off for 30 s, its relays took 20 s to catch up. Its gateways passed `/health` at once, and their reads were refused or took seconds, though the other zones' relays were idle.

**Cause.** A cache judged its relay by whether the frontier moved, and never by how far behind it was. Each step of the frontier ended the suspicion of lag, and races do not count while the relay in use is busy.

**Fix.** A cache compares how far its relay says that it has come with the time that the controllers say is closed (`subscription/src/distance.rs`). If that is over a second, it probes the shard's other relays, and leaves for one that is far ahead.
It needs no call to notice. And a gateway that has been without a lease for a lease's length fails `/health` until its cache is within a second of its floor (`gateway/src/own_cache.rs`).

**A wrong first try** compared the two whenever a pulse came. A relay in the middle of a turn of nine seconds then looked far behind, and `relays_that_are_all_slow_keep_their_caches…` had 12 moves where it allows none.
A relay is now judged only as it speaks, and its silences are allowed for.

We did not have `/health` fail whenever a cache is far behind. If all relays are overloaded, that would take every gateway out at once.

**Tests.** `a_relay_that_is_far_behind_is_left_at_once_unless_all_are` and `a_gateway_that_was_cut_off_fails_its_health_check_until_its_cache_has_caught_up`.

**Cost.** The other zones' relays feed the returning caches until their own have caught up, and each such shard moves twice.
