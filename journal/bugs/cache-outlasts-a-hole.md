# A cache went on showing a write that a recovery had given up

**How it showed.** In the simulation, `hence ledger recover` gave up a hole in a log, and the stores of one range kept only part of it. A request then read a key as deleted, by a record that
no store had. Other machines would read the older value, until the key was written or evicted.

**Cause.** Relays start again when the map shows a new loss, and their caches then subscribe from their own frontiers. The lost end of a log lies after those, so the replay fails and the cache is emptied.
A hole may lie before them. The replay then succeeded, and the cache kept every entry.

**Fix** (rule 177). A new loss is news to cache servers, and one that hears of it empties its cache.

**Memos too.** A later seed (5400456 at 72d0a22) read a maximum through a memo as 45,579, and in the same request as 29,673. The higher write had been lost with the end of a log. The store, which never had it,
said that the key was unchanged since before the memo was made. Rows that are cached after a loss now claim nothing from before it.

**An independent check** found three ways round that. A cache that lacked the map was fed on, so it showed the write even after a barrier. A relay that lacked it could push the write into an emptied cache, for good.
And a cache whose next relay was behind the last cached rows that vouched for the old memo. Now a relay feeds only caches that know of as many losses as it does, and the command waits for the relays (rule 178).
Nothing is cached until the frontier has passed where it was.

**Tests.** `rule_177_…` in the cache and the read path, `rule_178_…`, and `a_recovery_waits_until_the_relays_have_heard_of_it`.

**Cost.** Each recovery that records a loss sends the map to every gateway, agent and cache server. Until a cache server has it, that machine's frontier stands still. `Watch::Subscribe` has a new field, `losses`.

**A pair that both lack the map.** Rule 178 compares a cache's map with its relay's, so two that both lacked the loss agreed. If the same node led they were fed on, and kept a write from a hole
behind their frontier. Now (rule 211) a follower says how many of the ledger's losses it knows of, and the leader ends the streams of those that know of fewer. Such a cache stays
below the new epoch's start, and the command waits until most controllers have cleared that. `rule_211_a_cache_and_a_relay_that_both_miss_a_loss_are_not_fed` failed before.

That cost a field in `Publish::Follow` and `Publish::Detour`, and a store or relay that lacks the map now stands still after a loss. The command's extra wait was not measured. `rule_211_a_recovery_ends_only_once…` fails without it.
