# An interrupted `hence each` ran ids twice

**Found by** an independent test of the operator's commands.

**How it showed.** A rerun exited 0, with 2,000 of 20,000 prices multiplied twice.

**Cause.** Each command drew a new walk, and recorded none.

**Fix.** Ids go in the stores' order, and each step saves the last one with its jobs. A walk's id follows from its family, function and number, so a late step of a dead command has the same key as its successor's. A walk ends only after its result is printed.

**Test.** `an_interrupted_migration_is_finished_by_the_next_and_a_finished_one_begins_afresh`.

**Cost.** One read and one small write for each 1,000 ids.
