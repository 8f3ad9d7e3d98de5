# A call without a key could be applied twice across a prompt `hence ledger recover`

**How it showed.** By reading, and then in a scripted test. A ledger lost the end of its log, with a call's receipt, after the stores had taken its record. The gateway was still trying that call when the operator had
recovered the ledger, and it was saved again. The same held for a key with no date.

**Cause.** Rule 93 covered such calls only for holes. It took for granted that none outlasts the wait for an operator, who may be a script.

**Fix.** That exception is deleted. A call that came before the new epoch and has no receipt waits for the stores to settle the loss. It is taken if they keep none of it, and otherwise gets 504.

**Test.** `rule_93_a_call_that_outlasts_the_loss_of_its_receipt_is_not_applied_again`.

**Cost.** A call is dated by its gateway's floor. So while a second ledger still waits for an operator and floors stand still, such calls get 503 from the recovered one too.
