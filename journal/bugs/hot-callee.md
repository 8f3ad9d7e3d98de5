# Calls waited 30 s at one executor

**How it showed.** One affinity got twice the calls that an executor could run, while most calls of the same function went elsewhere. They waited
there for up to their whole 30 s, beside idle executors.

**The cause.** An executor always took other executors' calls, and relied on the gateways' windows. Those narrow only if most answers have queued.

**The fix.** A call is refused, as a request is, when its function's backlog is over 100 ms. Its caller takes that for the callee's own trouble and tries the
next executor, and after three runs it itself. So nothing that a request has done is lost.

**Tests.** `calls_that_would_wait_long_for_the_thread_go_back_to_their_callers` and `a_call_goes_to_the_next_executor_if_its_first_has_a_long_backlog`, in the executor's tests.

**The cost.** A hot affinity spills to executors that are colder for it. When every executor is that far behind, a call costs up to three more round trips. Not measured.

**Found by** the independent reviews of b050f8b.
## The slow lane

**How it showed.** On busy cores the same load still had calls wait over 15 s. With a callee of 30 ms, 1,237 of 1,755 did, and 643 ran out of time.

**The cause.** A callee that has used up its slice three times goes straight to the slow lane, so its executor's own queue is empty. The slow lane refused only requests.

**The fix.** A callee is refused too if four of its kind, of older jobs, are there and one has been for half a second. Its caller tries the next executor, and in the end its request goes back to the gateway.
To go by the count alone would have sent most of one request's parallel callees back to run at their caller.

**Test.** `slow_callees_go_back_to_their_callers…`.

**Cost.** A request that goes back to its gateway begins again.
