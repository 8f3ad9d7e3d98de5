# A retry was applied again after a fork had been ended

**How it showed.** In a review, and then in a scripted test. A key that had its 200 on the branch that `hence ledger recover` gave up was taken as new afterwards. A range whose replicas had all
followed that branch [goes on from their rows](fork-leaves-replicas-apart.md), so it could have the request's writes twice.

**Cause.** Keys from before a recovery are refused only if its epoch records a loss, and the branch that goes on has lost nothing of its own.

**Fix** (rule 264). The epoch that overrules a branch records a loss of receipts, with an empty stretch. Nothing has to be copied or settled for it.

**Test.** `rule_264_a_key_from_before_the_end_of_a_fork_is_not_taken_as_new`.

**Cost.** As after any loss, a new key that is dated before the recovery gets 410. That is so even if no store has kept anything of the other branch. No format changed.

An independent check restored one snapshot four times on five machines, with up to two of them away, and with and without a gateway. `hence ledger recover` took about 3 s each time, its wait for
the floors included. No fork was seen, and every key that had waited got 200.
