# A moved app's waiting requests never left

**Found by** an independent test of operators' commands.

**How it showed.** An app was exported and imported as the manual said. The new cluster did not allow the origin of a waiting `ctx.send`, so that used up its ten tries and was gone. The log said that the receiver gave no answer.

**The cause.** An export has the jobs, but neither origins nor secrets, and the import did not look at what its jobs need.

**The fix.** An import refuses a waiting request that the app could not send, by the check that a gateway makes, and names the command to run. A try that is withheld now says why in the app's log.

Having such a request wait without using a try was rejected. Taking an origin back is the only way to be rid of its requests, and thousands that wait would fill the dispatcher's window and stop the app's other jobs.

**Tests.** `an_import_takes_a_waiting_request_only_once_the_app_can_send_it`, and `nothing_goes_to_an_origin_that_is_not_allowed_or_is_no_longer` for the log.

**What it cost.** Origins and secrets must now be set before such an import, and not after it.
