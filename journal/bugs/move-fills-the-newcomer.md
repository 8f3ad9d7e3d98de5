# A move filled the disk that it went to

**How it showed.** After every disk had been full, 200 MB came free on each. Ledgers of 400 MB moved 11 times in 14 s, and writes were refused for 17 s more.

**Cause.** A newcomer checked that it had room for the log, and not for the receipts, which are most of a copy.

**Fix.** It counts both.

**Test.** `no_move_begins_to_a_node_that_has_room_for_the_log_and_not_for_the_receipts`. The run that showed it was not repeated.

**An independent check** moved two ledgers to a node with room for either. Each took half of the room, and neither move ended. A node now counts the rest of every copy that it is making (rule 194):
`of_two_ledgers_only_one_moves_to_a_node_that_has_room_for_either`.

**A failover** chose its newcomer without regard to the size of the copy. A seal now carries that size, and each node answers whether it fits beside the copies that it is making, or has offered to
make. One that lacks room comes last (rule 233). Only two nodes of each zone are asked at first, so if those lack room all are asked, once. If none has room the failover goes ahead, as there is no better choice.
Tests: `a_failover_picks_the_one_node_that_has_room_for_the_copy`, `two_ledgers_that_fail_over_together_do_not_both_pick_a_node_that_has_room_for_either` and `a_failover_goes_ahead_though_no_node_has_room_for_the_copy`.
An offer counts until the failover ends, so a node with room for just one copy says no to a second ledger even if the first then goes elsewhere.

**Cost.** A field of `CatchUp` has another name and meaning. `Seal` has `copy_bytes`, and `Standing` has `lacks_room`. A failover that must ask every node takes up to 60 ms more.
