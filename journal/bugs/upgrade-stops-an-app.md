# An upgrade can stop an app, and only its log says why

**How it showed.** An independent test deployed an app with b050f8b whose top level had `(10000).toLocaleString("en-US")`, and upgraded the cluster. Every call then got 504,
while `hence status` said that it was serving. A rollback to that code exited with 0, and had the same effect.

**The cause.** The old build ignored the locale, and gave `10000`. This one refuses it (rule 56). An executor whose code does not load logs that, and asks for the code again until its calls time out.

**The fix.** A call that has waited a second for code which failed to load is tried once more, and then gets `503 broken_code`, which saves nothing.

**Not chosen.** To run the old code as before gives its wrong answer again.
A 422 would be saved under each call's key, for a failure that the upgrade caused, and so outlast the deploy that mends it. A warning in `hence status` needs executors to report their loads, which they do not.
`hence upgrade` now loads each app on the new build first, and stops nothing if one fails.

**The tests** are `deployed_code_that_a_new_build_refuses_has_its_calls_told_so` and, on real processes, `code_that_no_longer_loads…`.
