# A large cache panicked for want of addresses

**How it showed.** A cache of over 8 GB panicked, and ended its node, once it held 131,072 values of just over 64 KB.
An independent review of b050f8b found it.

Its cause, its fix and their cost are those of [the cache that outgrew its limit](cache-outgrows-its-limit.md).

**Test.** `a_cache_that_is_short_of_addresses_evicts`.
