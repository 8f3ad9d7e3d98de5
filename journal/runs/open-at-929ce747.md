# Refusals and delays that were open at 929ce747

The README's [known issues](../../docs/known-issues.md) say which of these are still open.

| The bug, and what to do | Test |
|---|---|
| A cache that hears nothing for 150 ms, or whose own turns take that long, leaves all its relays at once. Near 1.5 million calls a second it then cannot keep up, and its machine serves little for a minute or more. That is the likely reason why a fleet [lost over half of its rate](../why-the-peak-collapsed.md) after 280 s. Keep caches' threads well short of full. A smaller `--cache-mb` should shorten it. | `a_cache_with_long_turns…` |
| If everything stops just as a ledger changes members, and both etcd and most controllers' disks are then lost or restored, the ledger [waits for `hence ledger recover`](../runs/old-images.md#left-as-it-is). Copy the ledgers' folders first: if a member's disk is gone too, the command may call the ledger lost. | `an_epoch_is_lost_with_the_registry…` |
| If every sync takes [hundreds of milliseconds](../bugs/verify-on-slow-disks.md), `hence verify` takes over 10 s, or fails though the copies agree. With large ledgers on a busy host, it [took up to 15 s](../runs/promises-eighth-check.md#the-failures) to pass after read errors or a restart. Wait for it before you stop another machine. | `an_audit_is_late_if_every_sync…` |
| A ledger node scrubs at 4 MiB/s even when idle. With over about 50 MB of receipts it misses the simulation's limit of two passes in 30 s, so a rare seed fails with `has not scrubbed its disk`. Run `hence verify` to find rot sooner. | `a_large_ledger_is_not_scrubbed…` |
| A store with a few megabytes of `--store-memory-mb`, under large writes on a crowded host, can [stay behind](../bugs/small-store-stays-behind.md) for up to a minute after a pause, and `hence verify` fails meanwhile. Leave the setting at `auto`, and give storage nodes cores to spare. | `a_store_with_little_memory…` |
| If a ledger's leader dies while etcd is down, and the network has lost its last words to both backups and the stores but not to a relay, reads of keys that are not cached [wait too](../bugs/cold-reads-wait-for-a-dead-leader.md), and not only writes. Bring etcd back. | `cold_reads_wait_if_a_leader_dies…` |
| A folder that was replaced at its own address while etcd was down can take its name back from another address until its replacement has reached etcd, or later if the map had not changed since it took the name. The newer folder is then refused. Delete folders that you replace, or go back with `--take-over`. | `a_folder_that_was_replaced_while…` |
| A mutation that reads over 64 MiB which is not cached, and removes with `onlySeen` and an old token under a name that differs in each run, [times out](../bugs/removes-beside-a-read-are-skipped.md). Send a fresh token, or take the name from the arguments. | `a_remove_of_another_name_in_each_run…` |
| A store that starts while the files of an import that it has voted for are missing forgets them, even if they are put back. If all three replicas do so before the import commits, their ranges have no good copy. Files that only fail to read are waited for. Put files back before you start a store. | `a_prepared_import_whose_files_are_missing…` |
| One key that is larger than a store's free space cannot be rewritten, so deleted data in its files can outlast `--purge-after-s`. Keep that much free. | `a_key_that_is_too_large_to_rewrite…` |
| An import that is resumed from a pipe with the wrong lines, while a store lags by `--window-mb` or more, [then refuses the right ones too](../bugs/other-input-spoils-a-resume.md). Resume from files, or abort it and begin again. | `another_stream_spoils_an_import…` |
| A stranger who fills three quarters of HAProxy's connections keeps new ones out for users who share its address, and so does a client that opens as many before its first call. Block it upstream, or raise `HENCE_MAXCONN`. | `a_stranger_keeps_out_the_users…` |
| A guarded mutation whose run takes over a third of its time limit can [lose every race](../bugs/slow-guarded-call-starves.md) and time out while quicker ones with its guard keep coming, and one of over half does so on each retry too. Do the long part in another call. | `a_guarded_run_of_over_half…` |
| While a ledger has no leader, a user's calls that wait for it fill their share of the function, and their other calls of it get `429 too_many_calls`. Callers with no credential count as one user, so most of their writes are then refused. Retry, as the client library does. | `a_users_stalled_calls_keep_out…` |
| While a ledger has no leader, a session that has made one call on a busy guard of another ledger may be unable to read: its token names over 16 recent records, so it needs a snapshot that does not exist yet. It goes on once that ledger does. | `a_query_after_a_long_chain…` |
| If hundreds of responses to `ctx.send`, of about 1 MiB each, come at once to a cluster of few cores, other calls wait for seconds, and some of the requests [are sent again](../runs/the-write-path-checked.md#on-real-processes). Each response still counts once. Spread such sends over time. | `sends_are_repeated_if_many_large…` |
| While most machines' clocks disagree, controllers can give different dates, and a job whose stores hear the earlier one [waits past its `at`](../runs/known-wrong-answers-settled.md#failures-traced) as `ctx.now()` tells it. Set the clocks right, and remove dead nodes. | `timed_jobs_wait_while_stores_go…` |
| Nodes with one address and zone have one vote on the date, that of their newest heartbeat. If their clocks differ and the other machines are evenly split, the date [swings between two values](../runs/final-seeds-and-scale.md#the-failures), and timed jobs can be late. Simulated gateways can be such nodes, so a rare seed fails with `jobs are overdue`. Set the clocks right. | `the_date_swings_while_two_clocks…` |
| A ledger keeps a slow member until its receipts are copied, and its writes are slow meanwhile. With an hour's at 10,000 writes a second that takes 16 to 57 s in simulation, the longer if the slow member holds up the copy too. Stop that node, and the ledger fails over without waiting for a copy. | `a_slow_member_stays_while…` |
| As an overload begins, a few calls can take [over 200 ms](../bugs/overload-tests-without-margin.md): up to 150 in their gateway's queue, and then their own time. A step to cold caches misses the simulation's limit of 200 ms with about one seed in 16. Send traffic to new machines gradually, as the shipped HAProxy does. | `the_onset_of_a_mild_overload…` |
| While writes wait for stalled disks, queued calls whose clients hang up are [logged and counted as refused](../runs/slow-machines.md#refusals-while-disks-stall) for whatever the function last queued for, which is usually `cpu`. Check the ledgers' disks before you add executors. | `calls_abandoned_behind_stalled_writes…` |
| In an overload, a query, or a mutation with no idempotency key, [gets no priority](../runs/promises-eleventh-check.md#the-failures) for having been refused if its client stays away from that gateway for over 3 s, as many do after an outage. Retry at the same gateway after `Retry-After`. | `a_call_with_no_key_gains_no_seniority…` |
| If an overloaded cluster also gets a flood of calls whose clients all retry, some are refused again and again, and [wait for 15 to 30 s](../runs/promises-eleventh-check.md#the-failures). A rare query does so without such a flood. Add executors, or limit how many calls each client has under way. | None. `hence-check run --rooms 32 --pause-ms 2 --only 'jump all wall clocks'` fails on four cores |
