# A tick of ten minutes stopped writes, even after it was taken back

**How it showed.** An independent test set `--tick-ms 600000` and `--suspect-after-ms 4294967294`, restarted a storage node, and set both back. Cluster time had jumped by 588 s, and one ledger closed no time until the cluster was restarted. Nothing was lost.

**The cause** of the jump is that a leader reserves a whole tick, and its successor begins above that. Why the ledger then stood still was not found: five more tries, with each of the storage nodes restarted or none, all recovered at once.

**The fix** is partial: commands refuse a tick that is not below the request limit, under which barriers time out anyway. An independent test found that the refusal holds, but that `--request-limit-s 700` still admits a tick of 600 s. The very long `--suspect-after-ms` may have had a part, and is still accepted.

**The test** is `a_tick_that_no_request_could_outwait_is_refused`.

**The cost.** A cluster that has such a tick must lower it with its next change of settings.

## The cause, found later

**Why it stood still.** A leader works out a round's timeout when the round begins, and a backup keeps the one that the leader last named. Under that `--suspect-after-ms` both were weeks long.
A member that restarted and answered at its address was neither gone nor overdue, and putting the setting back shortened neither wait. This repeats in simulation; that it is what the independent test met is an inference.

**The fix.** When the setting is lowered, a leader shortens its round's timeout, and a backup drops the one that it was told. A suspicion is always safe, so this risks nothing but a failover.
Commands also refuse a tick of over 3 s, whatever the request limit, which bounds the jump.

**The tests** are `a_member_that_restarted_under_an_endless_suspect_after_is_replaced_once_that_is_put_back` and `a_tick_of_minutes_is_refused_however_long_requests_may_take`.
