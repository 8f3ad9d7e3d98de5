# A longer history that was given to `hence up` made replicas differ

**How it showed.** An independent test stopped a local cluster, started it with a longer `--history-s`, and removed members with `onlySeen` and old tokens.
Three reads with no write between them found 34, 24 and 24 of 65 posts hidden, and `hence verify` failed. The same change by `hence settings` did no harm.

**The cause.** [The first fix](longer-history-splits-replicas.md) of rule 66 was in the controllers' edit. On a stopped cluster, `hence up` writes the settings
to the registry itself, so the age of a collapse moved with the history.

**The fix.** Both go through `Settings::change_to`, which keeps that age.

**The test** is `rule_66_a_history_that_is_given_to_up_does_not_move_the_age_of_a_collapse`.

**The cost.** None. Replicas that already differ are not mended by it.

An independent test attacked the fix on real processes.
