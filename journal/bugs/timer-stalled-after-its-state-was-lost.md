# A timer stalled after its state was deleted

**Found by** an independent test of jobs. After `hence storage delete`, a young timer did not run, with no warning.

**Cause.** Its steps counted from zero again, so the next found an old receipt and saved nothing.

**Fix.** A dispatcher learns by when a step was saved. If a later snapshot still shows it as next, it takes a step that runs nothing and adds 2^32 to the count.

**Test.** `a_timer_goes_on_after_its_state_has_been_deleted_as_lost`.

**Cost.** One empty step, after which the timer's count is no longer its number of runs.
