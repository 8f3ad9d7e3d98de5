# A damaged store that returned cut the map into thousands of ranges

**How it showed.** A store with 30 bad sectors was replaced, and started again while another was down. The map went from 8 ranges to 9,846.

**Cause.** It reported each piece between two damaged ids as a whole copy, and placement cuts ranges at the ends of those.

**Fix.** Pieces that border on damage are not reported as ranges. Copies still find them, by asking any store. They go in a list of their
own, so that `hence storage recover` does not take them for lost.

**Test.** `a_damaged_store_that_returns_after_it_was_replaced_does_not_cut_the_ranges`.

**Cost.** After a restore of the registry, such pieces are copied and not enlisted where they are. The heartbeat has a new list.

**Found by** the independent reviews of b050f8b.
