# A key gave 409 though nothing was applied

**Found by** an independent test of retries and guards.

**How it showed.** A call whose schema changed its guard's value timed out. A corrected call with its key got 409, and neither was applied.

**The cause.** The ledger compared the arguments with those of the receipt that only moved the key on.

**The fix.** Any arguments may follow a move, and only an outcome gives 409.

That alone would have lost some true 409s, as a receipt's name had the number of moves that led to it, so two ways to one guard could miss each other. It now has the number of earlier visits to that guard. A move that an earlier release saved is spelt without a sign, and still leads to the old name.

**The cost.** None.

**Tests.** `a_move_does_not_use_up_its_key` and `a_key_has_one_receipt_under_a_guard…`. The simulation again reuses the keys of mutations whose guards shift, under the value that had their outcome.
