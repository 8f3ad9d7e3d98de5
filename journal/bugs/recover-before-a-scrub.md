# `hence storage recover` succeeded without repairing

**How it showed.** An independent test damaged one block on all three stores. Just after a start the command exited 0, and the id stayed unreadable.

**Cause.** It went by what the stores had noticed and read again.

**Fix.** If nothing is known to be lost, it has them read all rows, and after any problem waits for two rounds of rereading.

**Tests.** `damage_that_no_store_has_noticed_is_repaired`.

**Cost.** On a sound cluster it takes as long as `hence verify`.
