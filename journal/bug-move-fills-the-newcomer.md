# A move filled the disk that it went to

**How it showed.** After every disk had been full, 200 MB came free on each. Ledgers of 400 MB moved 11 times in 14 s, and writes were refused for 17 s more.

**Cause.** A newcomer checked that it had room for the log, and not for the receipts, which are most of a copy.

**Fix.** It counts both.

**Test.** `no_move_begins_to_a_node_that_has_room_for_the_log_and_not_for_the_receipts`. The run that showed it was not repeated.

**An independent check** moved two ledgers to a node with room for either. Each took half of the room, and neither move ended. A node now counts the rest of every copy that it is making (rule 194):
`of_two_ledgers_only_one_moves_to_a_node_that_has_room_for_either`. A failover's newcomer is still chosen without regard to the size of the copy.

**Cost.** A field of `CatchUp` has another name and meaning.
