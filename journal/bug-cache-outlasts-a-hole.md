# A cache went on showing a write that a recovery had given up

**How it showed.** In the simulation, `hence ledger recover` gave up a hole in a log, and the stores of one range kept only part of it. A request then read a key as deleted, by a record that
no store had. Other machines would read the older value, until the key was written or evicted.

**Cause.** Relays start again when the map shows a new loss, and their caches then subscribe from their own frontiers. The lost end of a log lies after those, so the replay fails and the cache is emptied.
A hole may lie before them. The replay then succeeded, and the cache kept every entry.

**Fix** (rule 177). A new loss is news to cache servers, and one that hears of it empties its cache.

**Memos too.** A later seed (5400456 at 72d0a22) read a maximum through a memo as 45,579, and in the same request as 29,673. The higher write had been lost with the end of a log. The store, which never had it,
said that the key was unchanged since before the memo was made. Rows that are cached after a loss now claim nothing from before it.

**Test.** `rule_177_a_cache_keeps_nothing_once_a_hole_in_a_log_is_given_up`.

**Cost.** Each recovery that records a loss sends the map to every gateway, agent and cache server. Until a cache server has it, that machine may still show such a write.
