# A controller's old readings of the clocks passed for new after an unseen pause

**Found by** the simulation, in seed 97 of `--focus barriers`, as soon as it paused controllers in that way.

**How it showed.** Most wall clocks and the client's jumped two hours ahead while one controller was paused. When that woke, a key that agreed with those clocks got a final 400.

**Cause.** A ledger refuses such a key only on readings that were taken after it came. The controller gave their age by its own clock, which had missed the pause.

**Fix.** A node adds to that age as much as the controller's date is behind its own.

**Test.** `bounds_from_a_controller_that_has_missed_a_pause_do_not_pass_for_new`.

**Cost.** None.
