# A slow deletion never finished

**Found by** an independent test of the operator's commands, with a receipt's life of 20 s.

**Cause.** Each record of `hence delete` shows by the last one's receipt that no other command has come between. It wrote none while it waited or scanned, and took the ledger's refusal for silence.

**Fix.** It saves a record four times in a receipt's life. If it was paused for longer, it says at once to run it again.

**Test.** `a_deletion_outlasts_a_receipts_life`.

**Cost.** Four small records in each receipt's life, while a deletion runs.
