# A deploy that respelt a guard let two claims win

**Found by** an independent test of retries and guards.

**How it showed.** A deploy changed how a computed guard was spelt. A claim that had begun under the old code and one under the new both won one handle.

**The cause.** To a ledger the two values are different guards, and nothing ordered the old code's requests before the new code's.

**The fix.** Rule 671. If the old or the new code computes any guard, the deploy notes `GuardChange::Begun`. A ledger that has heard refuses guarded attempts of other code, and puts off those of the new. Once all have heard, a controller notes a time past all that they had stamped, which each later attempt must have seen. It finds that time as it does for an import (`control/src/fence.rs`). A gateway sends a refused call again with the new code, unless the function's new `access` shuts its caller out.

Refusing the deploy was rejected, as no comparison of texts can tell that a helper or a schema now gives another value. So was waiting out the request limit, which is slow and fails if a process was frozen.

**The cost.** Each deploy of such an app pauses its guarded calls for a heartbeat or two (the first call took 106 to 353 ms after eight deploys to a local cluster), and writes the map twice. If a ledger's member is away or the registry is down just then, they wait until that is mended. A call that cannot be sent again gets 503.

**Tests.** `rule_671_a_guard_excludes_across_a_deploy…`, `a_call_is_not_run_again_by_code_that_would_not_let_it_in`, and `Respelt` in the simulation.
