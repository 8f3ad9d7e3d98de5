# `hence each` overwrote guarded edits

**Found by** an independent test of the guide.

**How it showed.** A migration with `guard: "$user"`, or any argument but `id`, lost acknowledged edits, and exited 0.

**Cause.** Its jobs have no user and only `id`, so the guard's value was `null`.

**Fix.** The command refuses, and prints the computed guard to write. Using the id as the value was rejected: where notes are guarded by their owner, it would lose edits in silence too.

**Test.** `a_migration_whose_guard_does_not_follow_from_its_id_is_refused`.

**Cost.** Such a function must be exported anew.
