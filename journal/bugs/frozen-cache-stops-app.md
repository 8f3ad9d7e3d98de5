# A frozen cache server kept its executors

**How it showed.** One machine's cache thread stopped, and its agent went on. An app with `--max 1` whose executor was there got 503 through every gateway, beside two idle machines.

**Cause.** Controllers moved executors only off a server that said that it was slow.

**Fix.** So they do if the server is down and its agent has gone on for four more heartbeats. The bound on how many machines may be out is the same: one in ten, and at least one.

**Test.** `an_only_executor_leaves_a_frozen_cache_server` in `crates/sim/src/overload/mod.rs`.

**Cost.** Such a machine gets no executors until 30 s after its server is heard again.

**Found by** the independent reviews of b050f8b.
