# Forty silent connections failed every liveness probe

**How it showed.** While they were held to a node's port for operators, `/health/live` got no answer, and an orchestrator would restart the node.

**Cause.** At 32 connections it was the new ones that were dropped.

**Fix.** The older half gives way: a wait for a request is ended, and so is a wait for the caller to take its answer. A request that has arrived
is still answered. The kernel holds a connection back until it has sent something, so a probe's request is there when it is accepted.

**Test.** `strangers::callers_that_never_finish_do_not_keep_a_health_check_out`.

**Cost.** During such a flood, a request that comes in slow pieces may be cut off.

**An independent check** opened connections as fast as it could, each with half a request. 9 of 60 probes then took over a second. See [the second fix](flood-slows-liveness.md).
