# A tick of ten minutes stopped writes, even after it was taken back

**How it showed.** An independent test set `--tick-ms 600000` and `--suspect-after-ms 4294967294`, restarted a storage node, and set both back. Cluster time had jumped by 588 s, and one ledger closed no time until the cluster was restarted. Nothing was lost.

**The cause** of the jump is that a leader reserves a whole tick, and its successor begins above that. Why the ledger then stood still was not found: five more tries, with each of the storage nodes restarted or none, all recovered at once.

**The fix** is partial: commands refuse a tick that is not below the request limit, under which barriers time out anyway. An independent test found that the refusal holds, but that `--request-limit-s 700` still admits a tick of 600 s. The very long `--suspect-after-ms` may have had a part, and is still accepted.

**The test** is `a_tick_that_no_request_could_outwait_is_refused`.

**The cost.** A cluster that has such a tick must lower it with its next change of settings.
