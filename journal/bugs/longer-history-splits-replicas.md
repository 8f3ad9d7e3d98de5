# A longer history made replicas differ

**How it showed.** Two sessions added one member at once, and a store restarted. Later `--history-s` was raised, and one session removed the
member with `onlySeen` and its old token. The stores that had collapsed the two stamps into one lost the member, and the restarted one kept it, for good.

**The cause.** Stores collapsed by the history of that time, and rule 8 kept old references out by the history of now. Lowering it could do the
same, for as long as a store had the new map and a ledger the old one.

**The fix** (rule 66). The age of a collapse is the history that the cluster was made with. Controllers keep that in the settings when the history
is first changed, and stores, ledgers and executors all go by it. A restored map has the same age. The ledger's margin no longer
shrinks to nothing as the request limit nears that age.

**Tests.** `no_change_of_settings_moves_the_age_at_which_inserts_collapse` (control), `rule_66_a_longer_history_lets_no_older_remove_through` (ledger)
and `a_longer_history_does_not_make_old_references_usable` (executor).

**The cost.** The settings have a new field, which an older map lacks and does not need. A longer history no longer keeps an old token exact for longer.

**Found by** the independent reviews of b050f8b.
