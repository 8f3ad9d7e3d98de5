# The slow lane gave a function up for good

**How it showed.** Three calls of a function were waiting in the slow lane when another call there was left by force. Every later call of that
function on that executor got 504.

**The cause.** Calls in a wrecked engine were reported as over their slice. The slow lane counted those as slow runs, stopped starting the function,
and had no lane to send it to.

**The fix.** It came with rule 55: such calls are now evicted and begin again, and only a call that has run past a slice is reported so. A slow lane has no slice.

**Test.** `a_slow_lane_goes_on_serving_a_function_whose_calls_waited_in_a_wrecked_engine`, in `executor/tests/executor/refusals.rs`.

**The cost.** None beyond that rule's.

**Found by** the independent reviews of b050f8b.
