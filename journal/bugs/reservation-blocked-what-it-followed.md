# One executor's death stopped a guard for 30 s

**How it showed.** The executor of a guarded call of 2 s was killed while three quick calls waited on that value. The slow call got 504, and the others waited 29 s.

**Cause.** It came with [reservations](slow-guarded-call-starves.md). The slow call was sent to an executor where it followed a quick call's unsaved attempt. That waited for the slow call's turn, which each refused reservation renewed.

**Fix.** A reservation that follows other attempts gets a turn only once those have been accepted.

**Test.** `a_reservation_does_not_hold_up_the_attempts_that_it_follows`.

**Cost.** A long run that follows others, and is overtaken before it first reserves, has no turn for its next run.

**Found by** an independent test of that fix.
