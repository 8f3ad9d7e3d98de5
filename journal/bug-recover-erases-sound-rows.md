# `hence storage recover` erased sound rows unasked

**How it showed.** Three stores each lost two sectors of a different small table. The command, with no flag, emptied 98 of 100 older keys.

**Cause.** Its guard knew only of tables that do not open. A lost piece of index costs its whole span too. So do a lost manifest, and
rows that are too old to bring up to date.

**Fix** (rule 90). A store names the tables that have lost a piece of index as it names those that do not open. It also reports each
missing span that is wider than one id and in which it has any rows, or an old folder. The command refuses if either touches what is
lost, unless it is given `--without-missing-files`. Replicas that were all started on empty folders need no flag, as before.

**What stays.** The unit is the id, as the guide says. An index says which ids a damaged block had and not which families, so such an
id's rows in other blocks go with it.

**Tests.** `the_span_of_a_lost_piece_of_index_is_given_up_only_if_asked` and `rows_whose_manifests_are_lost_are_not_given_up_unasked`.

**Cost.** A store's heartbeat has one more list.
