# A roll did not wait for serving machines

**Found by** an independent test of upgrades.

**How it showed.** Each zone's serving machine failed to start again, and `hence upgrade wait` called the cluster whole until the last gateway had gone.

**The cause.** A guest that leaves is dropped from the status, and the command judged only what was listed.

**The fix.** Each controller keeps a vacancy for a guest that has gone, for an hour or until its namesake or a like machine of its zone joins, and reports their number as a gauge. The command takes the highest, as the controller of the restarted zone knows of none. `hence autoscale` and `hence node remove` cancel a vacancy.
Controllers of 424dc34a have no such gauge, so while one runs, each zone with a store must have a gateway. That missed a zone of which only some machines were back.
So `hence upgrade --check`, which comes before any restart, now counts each zone's machines in the cluster's folder, and the wait goes by that count while such a controller runs.

Such a count would not do in place of vacancies: a plain restart has no earlier command, and pods' folders do not last. Judging by the zones' balance alone would refuse uneven fleets for ever.

**The test.** `a_roll_waits_until_each_serving_machine_is_back_or_replaced_in_its_zone` and `a_zone_of_which_only_some_are_back…`. `known_issue_an_absent_serving_machine…` shows what is left if the check was not run.

**The cost.** Nothing tells a machine that is gone for good from one that is restarting. So for an hour after a fleet has shrunk by other means, the command needs `--serving N`. The chart sets that, as Kubernetes replaces serving pods itself.
