# After a downtime, renewed keys never expired

**Found by** two independent tests, with `hence down` and with a restore. A rate limit counted 1, 59, 117 and 176 at its windows' starts, an expired cart came back, and new jobs were late by a fifteenth of their wait.

**Cause.** A request took a date for not yet come if its fence was over a second off. After a downtime old fences are far off, and new ones drifted, as cluster time then runs a sixteenth slow.

**Fix.** A lead allows for that drift. Each node notes whether it has seen the date jump, and if its gateway has not, a request believes the date. While the lead is large, renewals are fenced by the date too, so the key can safely be cleared 5 s after it.

**Tests.** `a_key_whose_date_passed_in_a_downtime_is_cleared_before_it_is_renewed`, and those of `jobs/src/lead.rs`.

**It brought a loss.** A gateway that started under fast clocks took them for a downtime. A key that was renewed through it, and whose old date those clocks had passed, was cleared first.
Now heartbeats and pulses carry a jump, so it is known for as long as any role that knows of it runs (`nodes_that_start_under_fast_clocks_do_not_take_them_for_a_downtime`).
If every process stops and starts under fast clocks, their disks and clocks are just what a downtime would leave, so nothing can tell the two apart.
Two more ways were weighed, and not built. A machine that has not booted could doubt a date that its monotonic clock does not bear out. But that clock stands still in a suspended or restored machine, whose renewals would then
revive expired keys for an hour, and wrong clocks mostly come with a boot. To refuse such renewals until cluster time has caught up would stop every rate limit for up to an hour after each real downtime.

**Cost.** One role that has wrongly seen a jump, within a receipt's life of a downtime, makes all renewals wait for cluster time as dispatchers do.

**Since then,** [one clock](../one-clock.md) has replaced this mechanism, and ended what it left open.
