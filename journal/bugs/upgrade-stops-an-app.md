# An upgrade can stop an app, and only its log says why

**How it showed.** An independent tester deployed an app with b050f8b whose top level had `(10000).toLocaleString("en-US")`, and upgraded the cluster. Every call then got 504,
while `hence status` said that it was serving. A rollback to that code exited with 0, and had the same effect.

**The cause.** The old build ignored the locale, and gave `10000`. This one refuses it (rule 56). An executor whose code does not load logs that, and asks for the code again until its calls time out.

**It is open.** No fix was built, as each that was considered is worse than the wait. To run the old code as before gives its wrong answer again.
A 422 would be saved under each call's key, for a failure that the upgrade caused, and so outlast the deploy that mends it. A warning in `hence status` needs executors to report their loads, which they do not.
`hence upgrade` now loads each app on the new build first, and stops nothing if one fails.

**The test** is `known_issue_deployed_code_that_a_new_build_refuses_leaves_its_calls_waiting`.
