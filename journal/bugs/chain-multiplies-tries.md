# A read that no executor could make was tried four times at each level of a chain

**How it showed.** By reading. A callee that is refused as unavailable goes to two more executors, and then runs in its caller. If that fails too, the caller is
unavailable in its turn, so a chain of depth *d* made 4^*d* tries, and its client waited for the deadline in place of a 503.

**Cause.** One refusal stood both for "this executor cannot" and for "several could not".

**Fix.** A callee that has had to run a call itself, and then fails, says `CalleesUnavailable`. Callers pass that up, and only the gateway tries again.

**Test.** `what_no_executor_can_read_is_not_tried_again_at_each_level_of_a_chain` (executor).

**Cost.** `Refusal` has one more variant. Such a request begins again at its gateway, where one of its callers might have found a sound executor.
