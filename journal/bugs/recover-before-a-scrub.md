# `hence storage recover` succeeded without repairing

**How it showed.** An independent test damaged one block on all three stores. Just after a start the command exited 0, and the id stayed unreadable.

**Cause.** It went by what the stores had noticed and read again.

**Fix.** Once nothing is known to be lost, it has them read all rows, after any problem waits for two rounds of rereading, and repairs that too. The first fix looked only if nothing was lost to begin with, and another test showed that known damage then hid the rest.

**Tests.** `damage_that_no_store_has_noticed_is_repaired`, `known_damage_hides_no_other_from_a_repair`.

**Cost.** On a sound cluster it takes as long as `hence verify`.
