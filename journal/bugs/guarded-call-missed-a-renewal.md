# A guarded call found a key empty that had never expired

Found by an independent check of clients' records.

**How it showed.** A lease was renewed before each of its dates, and a guarded call still read it as empty. That took another call with the same guard just behind it. With a tick of 500 ms, 37 of 58 aimed calls did so. With the default tick none of about 400 did.

**Cause.** A run that finds a key expired above its snapshot runs again, at a time that its snapshot has reached (rule 921), and is not checked again. But the other call took the guard's turn meanwhile,
and the second run then took that call's time from the queue. So its time was above its snapshot once more, and it missed the renewals in between.

**Fix.** Such a run waits until the queue's earlier attempts are judged, and raises its snapshot to the queue's time. To check it again instead could have starved it under a busy guard.

**Test.** `rule_921_a_request_that_catches_up_behind_another_of_its_guard…`.

**Cost.** Those behind it wait for one commit, and for the frontier to pass that. One expiry can send several queued calls to catch up, and each then waits by itself.
An independent test measured a rate limit with 256 sessions on one value of a guard. The two builds had different profiles, which the last row shows.

| The key's window | Calls a second before | After |
|---|---|---|
| 20 ms | 3,540 | 630 |
| 100 ms | 5,050 | 2,130 |
| No expiry | 5,930 to 6,260 | 4,340 to 4,600 |
