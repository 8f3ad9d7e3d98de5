# The promises, checked from outside a second time

Someone who wrote none of the fixes recorded what clients sent and got while real processes failed, and judged that against [the list of promises](../promises.md).
It follows [the first such check](promises-after-the-fixes.md). Every run is listed, some in one row. Each had a release build of the platform, three cores and its disks in memory, on a machine whose load
average, over 32 cores, was mostly 40 to 110. **No run lost a write, applied one twice or gave a wrong answer.** Several missed limits on time, and **the whole default run still does not pass.**

## `hence-check run`

| Platform | Seed | Faults | Load | Result |
|---|--:|---|--:|---|
| 53b0e3c | 1292467 | All 116, by default | up to 111 | Kept 23 promises over 2.5 million operations in 50 minutes. **Failed** convergence 49 times (a, d), and progress in 222 checks (b, c) |
| c7b5c9f | 581203 | [The overload](../seniority-for-retries.md), share 1 of 2 | up to 88 | Passed: 661,936 operations, 564,412 refusals with 429, and a longest wait of 9.7 s |
| c7b5c9f | 660417 | Share 1 of 5, small, `--colocated`, three shards | up to 48 | Passed, with 25 faults |
| c7b5c9f | 660418 | Share 2 of 8, likewise | up to 48 | Passed, with 16 faults |
| c7b5c9f | 731902 | `--short` | about 45 | Passed |

"Small" is as in the first check. It was not run whole.

**(a) One `hence verify` takes longer than the limit once the ledgers hold many receipts.** With nothing to repair it took 1 s at first, 5 s after 7 minutes, and 9 to 16 s after 20. By the end a copy of a ledger was
about 400 MB, which each member hashes and then scrubs. A run that begins while a node is still down also reads all that before it fails, so the next passed up to 57 s after the healing. Most of the 49 are of these
two kinds, in which no run failed but one that began at the very moment of the healing. In four, one that began 8 to 21 s after the healing still did.

**(b) After every member of a ledger was replaced at once, writes waited 16 s from the old members' return.** The newcomers led without the receipts. That writes waited for their copies is an inference.

**(c) After full disks had room again, writes were refused for 17 s more.** Each node had 200 MB free. The ledgers moved at once, again and again, and their copies filled the disks a second time.
The judge prints only its first three failures, which were of (b). The others were not each traced.

**(d) Twenty seconds after a fifth of the stores' reads had stopped failing, one store still had 4,541 spans set aside.** `hence status` showed none after 42 s. That was the last fault, and nothing was lost.

### Every failure, by cause

Someone else then went through the whole record.

| Promise | Failures | Cause |
|---|--:|---|
| Convergence | 20 | (a), and no run of `verify` failed |
| | 25 | (a), and only the run that began at the healing failed |
| | 3 | A ledger still lacked a whole copy 8 to 11 s after the healing, and then (a) |
| | 1 | (d) |
| Progress | 205 | (b) |
| | 10 | (d): nine requests, and the run was cut short. See [its file](../bugs/slow-repair-after-read-errors.md) |
| | 6 | Reads while etcd and two storage nodes were dead. See [its file](../bugs/cold-reads-wait-for-a-dead-leader.md) |
| | 1 | (c) |

- **(c)** was run again with about 200 MB of receipts a ledger, and writes resumed at once. So they did on 53b0e3c, which says nothing of the fix. In that fault reads wait while the check itself copies the
  folders of the nodes that it has killed: 13 s in the whole run, of the 15 allowed.
- **The slow link** below was run three more times. Where the record was read, the gateway had leases again 3 s after the healing, but its barriers waited until 7.5 and 8.8 s. It has since been [traced and fixed](../bugs/slow-link-heals-slowly.md).
- **`/health`** was 503 after 2.4 s where the machine had an executor. A cache with none wants no relay, which would explain the 5 s below.

## Promises that `hence-check run` does not try

These scripts are not in this repository. Those marked * ran under `hence-check record`, and were judged by `hence-check judge`.

| Platform | Promise | What was done | Result |
|---|---|---|---|
| 53b0e3c | P70 to P72, P64, P69 | `scenario --small` with `bloat`, `gaps`, `shrink`, `rollout` and `wake` | Passed |
| 53b0e3c | P12 | All of etcd emptied; controllers restarted, then emptied; a second cluster founded beside the stores; a snapshot restored | Passed |
| 53b0e3c | P13 | Other, second and missing marks of format; nodes and commands of b050f8b | Passed |
| 53b0e3c | P26 | 30 ways to reach time or chance; errors; memos against plain reads amid own writes and callees that throw; `hence dev` | Passed |
| 53b0e3c | P36 | 42 calls at once in three sessions, with lost and late requests, as nodes are killed, frozen and wiped | Passed, in 28,000 calls |
| 53b0e3c | P44 | `hence bench` for 100 s under the same faults | No wrong answer |
| 53b0e3c | P48 | Killed commands, other input, pipes, wiped stores, parts and names under faults | Passed, after a syntax error in the script was mended |
| 53b0e3c | P53 | Every kind of deletion, an aborted import and a drain, with `--purge-after-s 30` | All gone in 15 s |
| 53b0e3c | P59 | etcd filled with foreign keys, once with a member down | The alarm was cleared. While it stood, `hence status` named no wait |
| 53b0e3c | P66 | Floods of computing, endless loops, cold reads, large writes and callees | Passed. Other functions were served, as were clients that kept trying |
| 53b0e3c | P68 | Eight outages, and stopped threads | Passed, but with all storage frozen or dead `/health` was still 200 after 5 s, and 503 after 11 |
| 53b0e3c | P76 to P79, P82 | Foreign certificates on every port; the sandbox; the console's key; changed tokens; 600 ids with one hash | Passed |
| c2b5a63 | P62, P9 | Disks filled until spares were needed, then emptied; rot in two idle stores | Passed. Two earlier tries failed because the script had spares join a local cluster, which is refused |
| c2b5a63 | P6 | All three replicas of two ranges wiped, then restarts and new nodes | No lost key was taken for absent |
| c2b5a63 | P55 * | Links of 300 kbit/s, for up to two machines or a zone | The judge passed. One gateway served only 13.7 s after its link had healed, which the script counts as a late `verify`; not traced |
| c2b5a63 | P55 * | Machines that run for 3 ms in every 90 | Passed. One write waited 10.5 s |
| c2b5a63 | P55 * | Eight ways to lose some links or ports | **Failed** in two (e, f), each also in a script of its own |
| c2b5a63 | P13 * | A cluster of b050f8b killed in a failover, and started with this build | **Failed**: its ledgers' folders were refused, unharmed. Fixed in 70cbba6 |
| c7b5c9f | P13 * | The same | Passed |
| c7b5c9f | P55 * | The eight ways again | **Failed** in one (e) |

**(e) A leader that reaches only its backups' machines stops service.** It is not replaced, and the other stores cannot follow it. Barriers and some cold reads failed for as long as that lasted. See [its file](../bugs/islanded-leader.md).

**(f) Two serving machines that reach no storage hold up the third.** Each callee that is sent to them waits a second or two before it runs elsewhere. Clients waited 32 s. Since c7b5c9f the longest wait was 5.7 s.

## What changed in the check

It has eight more faults, and one is better aimed. No limit changed, and `--short` has none of them. The seeds were 80101 to 80103.

| Fault | On b050f8b | Since the fixes |
|---|---|---|
| Wipe machines with two nodes each, now those that the map says hold most | **Caught**: it did not recover, and was stopped without a verdict | Passed on c2b5a63 |
| Drop an idle leader's large packets | **Caught**: no write for 15 s | The same |
| Lag a shard under slow fetches | **Caught**, in both of two runs: counters read 9 of 13 adds, say. Two earlier forms, without a barrier, passed | The same |
| Add one member very many times | **Caught**: stores were stuck, and it was stopped without a verdict | The same. Its first form was over the limit on a request's writes |
| Read one set very many times | **Caught**: no answer in 15 s | The same |
| Miss one large value very many times | **Caught**: a 422 | The same |
| Fan out to colliding ids | **Caught**: other writes waited 37 s | The same |
| Lose an id on every replica, recover | **Caught**: a later write was erased | The same |
| Lose every ledger, recover | **Caught**, by its first form: a retry was applied twice | Passed on 53b0e3c. The first form let clients write as the ledgers were lost, and failed on the 410s that they rightly got |
| Freeze a machine past its receipts, unchanged | **Caught** again: old writes were applied over newer ones | Not run again |

Losing every ledger runs only when it is named, as no older write can be sent again after it. No fault yet loses records that the stores lack.

Someone else then read these changes, and ran `--short` and most of the new faults. All passed but one. With seed 696744, after an idle leader's large packets were dropped, losing an id **failed**:
`hence storage recover` asked for `--without-missing-files`, as a fourth store had rows in that span that might be sound. It gave up nothing. That was not traced, and the fault passed when it was run alone.
