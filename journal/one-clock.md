# One clock

## The problem

`ctx.now()` was the median of the wall clocks, while stamps went by cluster time, which took up a jump only after a receipt's life ([wrong-clocks](wrong-clocks.md)).
Jobs, timers and expiries had to translate between the two, and to guess whether a gap was a downtime or a wrong clock. A start under fast clocks cleared a renewed key early,
and a timer ran a period twice.

## What we chose

`ctx.now()` is cluster time, and only controllers decide what moves it (`control/src/timekeeper.rs`). Every controller and storage node counts on from the last date that it heard,
and keeps that in `date.json` with the machine's boot id. The median of those counts proves a downtime, tells a new controller of a jump, and brings back one that missed `hence clock accept`.

| Turned down, by reasoning | Why not |
|---|---|
| Record `hence clock accept` in the map | It would need etcd, which wrong clocks can make unusable |
| Believe NTP before a count | A running cluster would then follow a wrong time server at its next restart |
| Let `hence up` vouch for the clock after a reboot | It is a guess. Only `hence dev` makes it |
| Need no proof if the clocks are within 30 s of the last stamp | A machine with no battery boots showing just that date |

## The lead after failovers

We first looked for something that kept pushing the clock ahead. There was nothing: each failover added about 330 ms, that wore off by a sixteenth, and `ctx.now()` hid all of it above a second.
These runs kill and restart a storage node 12 times, about 0.6 s apart, under one client's writes, on a busy machine. The last row is of a test build.

| | Greatest lead of `ctx.now()` | Afterwards |
|---|---|---|
| 6e8331e6 (2 runs) | 1,001 and 1,002 ms, its cap | Still 1,000 ms after 24 s |
| A lead of up to 30 s wears off at half speed (1 run) | 1,992 ms | 990 ms after 2 s, and 0 after 4 s |
| As it is now (4 runs) | 250 to 352 ms | At most 2 ms from 2 s on |

Between the last two rows, a leader whose clock is at half speed came to reserve half as much. That probably makes the difference, though the runs were hours apart. It mended seed 104, whose `ctx.now()` had been 3.1 s ahead.

Seed 105 was founded a day ahead, and later had its date put back. Failovers then added to cluster time faster than a sixteenth wore it off, and `ctx.now()` was a day and 2.6 s ahead.
We first loosened the probe by 30 s, which was wrong. The clock now has a line for the lasting lead and another for what failovers add, and the probe is back at 2 s.

Time now leaps at a cold start. `Lineage` took 10 s of closed time as proof that ledgers had run on, so it now ignores leaps. That was found by reading.

## Under faults

Its author ran `hence-check` once (seed 819241) with three kinds of jump, a dead leader, dead controllers and a loss of all power. It kept every promise in 13,767 operations. So did 300 simulated seeds.

`a_token_from_just_after_the_images…` failed twice on a busy machine. Its nodes were frozen for about a second while the images were taken, which outlasts a reservation, and the session that it
expects to be sound reads only after that. We took that from the logs, and at first left the test as it was. It now makes that session's last read before the images.

## Tests that were replaced

An independent check by a model found these as strict as before, or allowed by the new promise, but for one. The probe accepts anything between the least and the greatest date that the cluster may have followed,
so after an accepted jump it says little. On real processes, 19 of its 20 checks passed. In the other, machines booted with NTP an hour slow, and NTP was then mended. Cluster time went on falling behind, with a warning, until `hence clock accept`.

| Test | Change |
|---|---|
| `wrong_clocks` (end to end) | They waited for `ctx.now()` to follow a jump. A start under fast clocks must now keep its key until the clocks are accepted |
| The simulation's probe of `ctx.now()` | It must be within 2 s of a date that the cluster may have followed. It used to be within 2 s of most wall clocks |
| The same probe, on seed 214 of `barriers` | It took a cluster for new only at time zero. That seed restarted everything so often that no time had been closed after 3 s, and the cluster then believed clocks that were 2 h slow. A cluster is now new until most of its machines have heard a date. This change has had no independent check |
| The simulation's operator | It sets or accepts the clocks if no machine has a count and they are wrong |
| `cluster_time_catches_up_with_a_date_that_has_lasted` | It must not, until the controllers do |
| `machines_that_are_off_hold_the_date_back…` | Serving machines have no vote, so the date must come at once |
| `controllers_warn_of_clocks_that_disagree` | It sets a controller's clock, for the same reason |
| `a_follower_that_takes_nothing_is_sent_one_window` | It got nine records for eight. We wrongly blamed the first leader's lead. It now gives each record a tick of its own |
| `a_date_that_a_downtime_leaves_in_doubt…` | A downtime leaves no doubt now, so that date must be restored, with just the writes before it |
| The unit tests of `jobs/src/lead.rs` and of a timer's rewinding | They went with that code. `wrong_clocks` has a reboot with NTP, one without, a sleep and failovers on real processes |
| `a_request_that_was_claimed_before_a_pause…` | It failed on 10 seeds of 30. The simulated operator had dialled a controller that does not run, so nobody had been asked to pause within the test's 200 ms. It now waits for the acknowledgement |
| `hence-check`'s promise of context | It excused `ctx.now()` around a jump of all wall clocks, and no longer does |
| Two expected failures in `overload/timed_jobs.rs` | They are ordinary tests |

## Failovers in quick succession

A failover moves cluster time to the end of the last reservation. Wearing that lead off at half speed was not enough: in six of about 3,000 simulated seeds, a dozen epochs took `ctx.now()` up to 6 s ahead, and an independent check
on real processes saw 2.4 s. A leader now reserves less while cluster time leads the date by over half a second, down to an eighth. The first form did so at any lead, and two ledgers that
shared nodes then took five moves to settle on one seed, against a limit of four. Why was not traced. Waiting for the date was not chosen, as a wall clock that steps back by 30 s would stop writes for that long.
That narrowed the lead and set no bound on it, so it has been replaced. 

**A new leader now waits** until its start is within 750 ms of the date, or until cluster time has got there by itself. The second condition answers the objection above: after a step back it waits
for at most one reservation, and adds no lead. A start that is further off than any reservation (4.4 s) is taken at once, since only the date's going back explains it.
The bound needs the leader to have heard a date. We turned down a cap on reservations, because a ledger whose commits take longer than the cap could never stamp.
The price is paid after a commit of 2 s, which makes the next reservations 4.4 s long: a failover just then waits for up to 3.7 s, where it used to leap.

## A session's time

After a step back, cluster time runs at half speed. A query that waited, such as for a frozen executor, counted its wait at full speed, so the session's next query got an earlier time.
We first blamed differences between gateways' clocks, and wrote a test that showed nothing on the old build. With frozen executors it went back 3 times in 54 calls, and under mixed faults 84 times in 18,242. Both are now zero.
Counting the wait better would have left those differences, so the time is now monotone by construction. The token now carries the session's latest `ctx.now()` in six bytes, unless its view already implies it, as a mutation's does.
The longest token was already 256 characters, so one that has been traded and lists five or six ledgers gives up one more reference.
Raising the token's snapshot to that time would have needed no bytes, but every next query would have waited for a tick.

The change reshuffled the seeds, and seed 11 of `dates` then found an older bug. A watch timed its next expiry by the date and not by cluster time, so with the date a day behind, it showed an expired value until its wait ended.
