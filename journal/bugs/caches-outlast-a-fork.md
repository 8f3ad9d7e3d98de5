# Caches and memos outlasted the end of a fork

**How it showed.** On a real cluster, one request read a counter as 1, and as 2 through a memo. Serving machines that run through a fork have rows and memos from the branch that `hence ledger recover` gives up. The stores
say that those keys have not changed, so the memos were used for good.

**Cause.** Caches [start again](cache-outlasts-a-hole.md) when the map shows lost records. But the branch that goes on lacks nothing of its own, so its epoch records no loss.
Nor does `--without-latest-members`, if it finds three sound disks of an earlier epoch.

**Fix** (rule 261). Rules 177, 178 and 211 count every operator's recovery, as well as every loss.

**Test.** `rule_261_a_cache_keeps_nothing_once_an_operator_has_ended_a_fork`.

**Cost.** Caches start empty after a recovery that turns out to have lost nothing, too. No format changed.
