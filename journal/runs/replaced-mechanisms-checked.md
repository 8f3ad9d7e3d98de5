# An independent check of the replaced mechanisms

A model that wrote none of the code tried the clock, expiry, the fixed top level, disks, named sends, routes and guests on real processes, and read the tests that their authors replaced.
Results are of a release build of 8cb1bf08 unless another commit is named. The 32 cores were shared with builds and CI, and the load average was from 150 to 800, so no time here is a measurement.

**No acknowledged write was lost on that build. `hence-check run` failed, and `ctx.now()` broke its promises in two ways.** Nothing under "What is open" has been mended.

## What is open

| Finding | What is known |
|---|---|
| `ctx.now()` was 2.4 s ahead, where about a second is promised | It was during `import amid mayhem`, and 326 answers passed the limit of 2 s. The leads of failovers probably added up. 6e8331e6 capped the lead at 1 s |
| A session's `ctx.now()` went back by up to 69 ms | It did so in 45 of 14,990 calls, all of them queries within 30 s of a 5 s step of all wall clocks. No session saw an expired value again |
| A package in `mayChangeTopLevel` can change the app's own objects | `bump(counter)` then gives every call the same id, with a 200. The app must have named the package |
| A storage node ended with no line in its log | It happened once, in `load ledgers, and throttle a leader`. It is not traced |
| `hence-check` rejects a 410 for a plain key after a restore | All 323 such answers were to keys that are no UUID, which may now get 410. The check is out of date |
| `outvote etcd with empty disks` never recovers | It restarts everything with two disks wiped, and does not give the `hence ledger recover` that a ledger now waits for. The check is out of date |
| Converting old expiries can keep an app from serving for a minute | With 54,000 of them and six nodes killed meanwhile, the first answer came after 63 s. All 153 answers were right |

## Found and mended

| Finding | Afterwards |
|---|---|
| Two storage folders went back to copies of one moment, and the third was empty. f027adf9 served 1 of 21 acknowledged writes, where 6e8331e6 had waited | It waits, with copies made live or stopped, and after `hence down` or `SIGKILL`. It still would not if the controllers' folders went back too |
| `ctx.now()` went back in a guard's order, 304 times in 12,517 calls. A write that followed a key's new beginning could then get a 200 and be dropped | 0 times in 7,530 calls |
| Five uses of listed packages repeated an id, such as a `keccakprg()` made at the top level | 0 of 29 uses do |
| On a route with no credential, a UUID that is not random got another caller's stored response | It does not |
| A route's retry gets 404 once a deploy has changed its path | It still does, and the guide now says so |

## Records under faults

`hence-check run --seed 7102` ran once, in five shares side by side. Two shares were cut short, so 36 of the 159 faults did not run.

| Share | Writes acknowledged | Broken |
|---|--:|---|
| 1 | 20,957 | `context` and `exactly once`, as above |
| 2 | 3,589 | `progress`: waits of up to 28 s after `freeze caches but not executors`, which cut the run short |
| 3 | | Cut short by `outvote etcd with empty disks`. Its audit waited for that ledger and was ended, so its record was not judged |
| 4 | 31,385 | `progress`, for the node that ended. `convergence`: 16.9 s after `fail all ledgers' reads, restart`, where 10 are allowed |
| 5 | 19,202 | `exactly once`, as above. `progress`: waits of up to 22 s |

The long waits of shares 2 and 5 began within six seconds of each other, in separate clusters, and the one that was read in full had mostly been refused for want of CPU. So the host is their likely cause, but no quiet run has shown that.
The four judged shares kept every other promise. On 8e38b0fc, 16 faults with `--leasing brokered --seed 7101` broke none, with 7,494 writes.

| Other record | Result |
|---|---|
| Expiry against an exact model, through memos and callees, under 25 kills, pauses, deploys and changes of the clocks | All 14,144 values were the model's. No job ran early or twice, and no period twice |
| Murmurline under the yardstick, at 2,000 requests a second with 4 faults | No anomaly. The run failed its latency limits, with a p99 of 65 ms for reads and 100 ms for writes |
| Every disk goes back to images taken under load, with 3 and with 8 ledgers | All 1,398 uses of a token that had seen a lost write got 400. With 8 ledgers, so did 4 of 96 whose counts had all survived |
| `hence autoscale`, with a guest and the command killed (f027adf9) | 3,885 barriers counted once each, and none of 6,339 reads missed one |

## Other forms

- Expiry held for all seven kinds, across a deploy, an export, a restart and a restore. On a build from just before it was merged, watches woke within 20 ms of a date, and a folder, a backup and an export of 6e8331e6 were converted rightly.
- 76 of 80 ways to take an id from the top level were refused. The other four are the open finding about `mayChangeTopLevel`.
- On a build from just after the clock was merged, 19 of 20 checks held through jumps, reboots, `hence clock accept` and a restore. In the other, NTP said at a reboot that it was an hour earlier, and later corrected itself.
  Cluster time then fell behind by a sixteenth until the clocks were accepted, and `hence status` warned. Empty and new nodes did not vouch for a wrong date.

## Outside cases

The ten cases of lost data and wrong answers pass. In all, 283 of the 309 cases ran, 128 runs on f027adf9 or 8e38b0fc and the rest on 8cb1bf08. These ten did not pass, and none was run again:

| Cases | Why |
|---|---|
| `long_listing_stops_the_backup`, `export_fails_in_a_rolling_restart`, `stack_has_wrong_lines`, `top_omits_calls_that_miss_too_much`, `each_with_computed_guard_counts_errors` (not set up) | They are listed as failing on 6e8331e6 too |
| `recover_strands_every_store` | A plain key gets 410 after a restore. The case has been replaced, and the replacement was read but not run here |
| `large_calls_cut_executor_link` (50 of 137 large calls got 503), `colliding_ids_stop_cluster` (3.4 s with no answer) | Not traced. They used to pass, and ran on the overloaded host |
| `hot_missed_key_hoards_changes`, `cache_outgrows_its_limit` | They could not make enough load to set themselves up |

## Replaced tests

| Of | Verdict |
|---|---|
| The clock | As strict, but for the simulation's probe. It takes any date between the least and the greatest that the cluster may ever have followed |
| Disks | A second's sleep between two copies in `old_copies.rs` hid the loss above, and has been removed. The other tests on real processes, the simulated operator and the outside cases are as strict |
| Named sends, salted receipts | As strict. Each test that now expects a 410 also checks a random key's outcome |
| Expiry | The test that replaces `a_key_of_any_kind_expires…` is stricter, and the change in `import_losses` is sound |
| The top level | The six outside cases, `memos.rs`, `developing.rs`, `isolation.rs` and `web.rs` lose only checks of deleted behaviour |

**Not checked:** the changed tests of unseen pauses, of fences and old expiries, of `runtime/tests/ids.rs` and of the ledger's scripted recoveries; unseen pauses with more than two gateways, a balancer or brokers; indexes; and `more_faults.py`.
