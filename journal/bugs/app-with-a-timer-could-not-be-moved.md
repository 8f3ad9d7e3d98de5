# An app whose timer schedules jobs could not be moved

**Found by** an independent test that built and moved a marketplace.

**How it showed.** The manual said to deploy such an app only once it was stopped, but `hence scale` refused an app that had not been deployed. After the deploy the timer had run, and the import refused the jobs.

**The cause.** Only a deploy made an app, and it made it running.

**The fix.** `hence scale APP --max 0` makes an unknown app, with empty code, and says so. Real code keeps every reader of the map, those of the release before too, free of a special case. A rollback does not go back to it.
An independent test of this fix ran it beside the first deploy, which the empty code then replaced in 3 of 40 rounds. So controllers now take empty code only for an app that they lack: `blank_code_makes_an_app_and_replaces_none`. Those of 424dc34a do not know that rule.
While writing the steps down as one page, another gap showed: calls that were running as the old app was stopped could be acknowledged after the export's snapshot. The export of a stopped app now waits for its executors to end, for up to a request's limit.

**The test.** `an_app_whose_timer_schedules_jobs_is_moved_by_the_manuals_commands` runs the page's commands in a shell. `the_export_of_a_stopped_app_waits_for_its_last_calls`.

**A mistyped name** with `--max 0` then made an empty app and succeeded, while the app that was meant went on serving through its export. An independent reading found that. So the command needs `--new` to make an app, unless the cluster has none that could have been meant: `a_mistyped_name_does_not_pass_for_the_stop_of_an_app`.
