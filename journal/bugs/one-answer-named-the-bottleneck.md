# One stray answer named the bottleneck

**Found by** `a_refusal_names_the_cache_server_that_is_short`, after a change of messages: 6,110 of 6,810 refusals were right, where it wants 90%.

**Cause.** A lane named whatever its last late answer had waited for. Answers come in bursts, and the last of one has often waited longest for its executor. All refusals until the next burst then named that.

**Fix.** A lane names what has the majority of recent waits, by their length.

**Test.** That scenario, unchanged.

**Cost.** A new bottleneck is named up to 50 late answers later.
