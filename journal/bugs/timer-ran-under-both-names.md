# A timer that was being renamed ran twice in each period

**Found by** an independent record of clients' requests.

**How it showed.** The guide says to rename a job's function by exporting it under both names for one deploy. If it had `every`, its writes then applied twice in each period.

**The cause.** A timer and its state belong to an exported name.

**The fix.** Such a deploy is refused. Letting one name keep the timer would only put the second run off until the old name went. To carry a state across names would need its first name in the map and in exports.

**Tests.** `a_timer_is_not_deployed_under_two_names`.

**What it cost.** A job's function that has a timer takes one more step to rename. Code that is already deployed so goes on running twice, until its next deploy.
