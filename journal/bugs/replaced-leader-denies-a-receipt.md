# A leader that had been replaced denied a receipt

**How it showed.** In a review, and then in a scripted test. A leader was frozen and replaced, and its successor saved a request. A deploy then removed that function. The request's retry
reached the old leader as it thawed, and was told that the key had no receipt. The client would get 404, in place of its outcome.

**Cause.** A leader that has been replaced can save nothing, so what it accepts does no harm. But this verdict was given at once, from its own receipts.

**Fix** (rule 265). It waits for the next batch to be saved, even an empty one. Such a leader can still give 507 to a retry, but that says to try again, and its attempt has truly applied nothing.

**Test.** `rule_265_a_leader_that_has_been_replaced_does_not_say_that_a_key_has_no_receipt`.

**Cost.** A call with a new key to a removed mutation waits for a commit before its 404. No format changed.

An independent check called a removed mutation on a real cluster that was idle, had just lost a storage node, and was full. Each time a retry got its outcome, and new keys 404.
