# A move filled the disk that it went to

**How it showed.** After every disk had been full, 200 MB came free on each. Ledgers of 400 MB moved 11 times in 14 s, and writes were refused for 17 s more.

**Cause.** A newcomer checked that it had room for the log, and not for the receipts, which are most of a copy.

**Fix.** It counts both. Several ledgers that move to one node at once may still not fit together.

**Test.** `no_move_begins_to_a_node_that_has_room_for_the_log_and_not_for_the_receipts`. The run that showed it was not repeated.

**Cost.** A field of `CatchUp` has another name and meaning.
