# An upgrade within an old recovery stranded every row

**How it showed.** An independent check ran `hence ledger recover` of 282b1eab with one member away, which loses nothing. It killed all nodes as the new epoch began, and started this release.
Nothing was refused, the registry was rewritten in a format that 282b1eab does not read, and every id had "no good copy". That happened in both runs, one with `hence up` and one with `hence join`.

**Cause.** That release recorded a loss for such a recovery too, and a store that has not passed a loss is now told that the log is trimmed. The check for this asked the node's own epoch files,
which may lack the loss. It also took a store that had never folded for one that had finished.

**Fix.** The check asks the map, for as long as that is the earlier release's. A replica that has run and has no fold counts as unfinished.

**Tests.** `so_is_one_whose_registry_alone_knows_what_was_given_up` and `so_is_one_whose_stores_had_yet_to_fold_anything`.
