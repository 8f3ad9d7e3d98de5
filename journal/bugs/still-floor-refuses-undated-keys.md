# While one ledger was down, the others refused every key without a date

**How it showed.** One of two ledgers had no leader. The other served its share of the writes, until after 225 s all whose keys were no UUIDv7 got 504.
A jump of cluster time would do the same for a moment. This came with [rule 85](thawed-attempt-applied-again.md).

**The cause.** A call's age was counted back from its gateway's floor, and floors stand still while any ledger does.

**The fix.** The refusal, `Late`, now gives the ledger's own time. The gateway counts back from that, and sends the request once more. A call that is truly old is refused again.

**Tests.** `a_call_that_seems_late_is_dated_once_more_by_its_ledgers_time_and_is_no_younger_for_it` (gateway), and
`a_new_call_from_a_gateway_whose_floor_stands_still_is_told_a_time_by_which_it_is_served` (ledger).

**An independent check** looked for a way in which the second date could make an old call young, and found none. The gateway reads its clock after the refusal has come, and that clock counts
a suspension. A leader judges only within its saved reservation, so no later leader's time is behind the one that it tells. The ledger's test of a held-up retry now dates it again too.

**What it cost.** `Verdict` and `Refusal` have a new variant. Such calls run twice meanwhile. Calls with no key still get 504 once floors have stood for a receipt's whole life, as they always did.
