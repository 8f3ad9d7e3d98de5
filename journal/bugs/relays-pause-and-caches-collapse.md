# A short silence of the relays collapsed the caches

**How it showed.** Relays' packets were lost for 300 ms. Caches of 1.4 million keys lost most of them, and thousands of calls were late or refused. It is the likely cause of [the peak's collapse](../why-the-peak-collapsed.md).

**The cause.** Each shard blamed its own relay after 150 ms, or after two long turns of the cache. A moving shard is sent whole records, and no cache can take those of all shards.

**The fix.** Four changes, after which that loss of packets cost no key. **The fleet has not been run again.**

- Relays that fall silent together get 800 ms.
- A relay is left only in a later turn than the one in which its time ran out, and a busy cache waits longer for answers.
- Only one shard at a time is sent whole records. The others are sent the tags of keys that change before they are listed, and drop those. Shards go home one at a time.
- Each move is counted, and logged with its reason.

**Tests.** `a_cache_with_long_turns_keeps_its_relays`, `it_keeps_its_relays_and_its_keys_if_all_are_silent…` and `if_a_zones_relays_die…`.

**What it cost.** If a zone's relays all freeze, their caches move 650 ms later. Keys that are dropped during a move are missed once more. There are two new messages.

**Found by** an independent test.
