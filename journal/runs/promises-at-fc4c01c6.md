# The record of fc4c01c6, held against the promises

An independent load recorded what clients sent and got from real processes under faults, and its own checker judged that record. The checker was not changed, and each run was made once, on three cores of a busy machine.

**19 of 22 runs passed.** The other three flagged what the documents allow. **Scripts aimed at the last fixes found three bugs that are open at this commit, and one loses confirmed writes.** That one [has since been fixed](../bugs/old-last-copy.md), and the others are known issues.

## Runs

| Run | What it met | Checks held | Result |
|---|---|--:|---|
| calm | No faults | 97,744 | passed |
| mixed | Kills, pauses, cuts, old, wiped, slow and failing disks, a wrong clock | 364,182 | **failed**: A |
| noisy | Constant pauses, storms, long freezes, all killed | 348,159 | passed |
| bucket | Backup outages, cloned controllers, read errors, a rolling restart | 612,394 | passed |
| upgrade | From 929ce747 under load, then old images and a storm | 434,278 | passed |
| short | Receipts of 20 s, etcd emptied and restored, full stores, `ledger recover` | 552,245 | passed |
| big | Large values, rot, lost stores | 462,884 | passed |
| clocks | Seven jumps of all clocks, by -20 to +900 s | 357,036 | **failed**: B |
| floods | Floods of one user and one guard | 2,845 | **failed**: C |
| copies, unaided, history | Lost copies, `--recover-after-s`, all disks back | 4,323; 827; 485 | passed |
| slow, lost_keys, folders | A slow member, rot on all replicas, copied folders | 4,149; 318; 2,905 | passed |
| backups, apps, late | Spoilt backups, broken code, old tokens | 1,804; 43; 7,293 | passed |
| model, storm, jobs, isolation | Older loads with their own checks, seed 51 | | passed |

## Every failure

- **A. The checker's mistake (P116, pauses).** One job's `ctx.now()` was 2.1 s after `jobs --pause` returned, and the check allows 1.5 s. But `ctx.now()` was 0.9 s ahead then, and a client had seen the job's write within 1.48 s.
  It was due before the pause, and took its turn on a busy guard between two calls that were also sent before it, across two failovers. So by its place in that queue an executor already had it, and it might finish.
- **B. The checker does not model jumps (P110, P111, P114, jobs and timers).** Five jobs had not run. All were dated during a jump of +900 s, and all five wait for those dates in the final export.
  Three timers went back to the right date with the clocks, which is the [known issue](../bugs/clock-jump-stopped-timers.md) that they will run those periods again. None ran a period twice in the record.
- **C. The checker's mistake (P32, at most once).** A count was 832 after 833 confirmed writes. It was read with no token, within 2 ms of the last two answers, and such a read may lag. The run never read it again, so that write's survival is inferred.
  In a separate script, 7 of 15 such reads lagged by one, and all 15 were exact a second later.

## The last fixes

| Fix | Result |
|---|---|
| fef17c52, copies by `rsync` | Its case passes. **Bug: lost writes (P6, P179, P180).** Two disks are lost, an old copy is put back on the third, and that node is killed while it loads its ledgers. It then serves 1 of 21 confirmed writes. `Files::open` rewrites the label, the only sign, before `is_copy` is saved. An aimed kill showed it in 5 of 7 runs, and a later kill in 0 of 2 |
| fc4c01c6, slow renewals | Renewals of 8.2, 10.5 and 13.5 s pass. **Bug (P66, P181).** One of 16 s gets 504 on each try while its keys expire, in 2 of 2 runs: no rerun fits, and nothing is held for the retry. It passes on 929ce747, or if no key expires |
| e4cce7dc, checks of ids | Its three cases pass. Two first got 504s on cores that they shared with a run, and passed without it. **Bug (P181, P199).** A request of 9 s with random ids gets 504 if its callees return 70 KB, in 2 of 2 runs. By reading, such results are not kept, so trials run the callees again. It passes on 929ce747, or with 7 KB. An earlier form got one 504, and one 422 as its callee overran 1 s. Two forms of a counter's id behind slow callees were not refused, which is a known issue |
| 71da0adf, sends in a pause | Each of 1,800 sends had one key and ended once. **The script failed**, as 100 arrived during pauses, all within about 60 ms of a frozen gateway's waking. That fits the [stated cost](../bugs/send-left-after-a-pause.md) for requests already being connected, but was not traced. The guide allows it, and P171's words do not |
| 2c7f46a5, shared ties | Both its cases pass |
| 90259a29, kept indexes | Passes, and with sets 15 times as large and a restart |
| 9ddb736d, deletion on full disks | It waited for room, and kept all 20 later writes |

One more run of the first script failed in its own set-up.

**Untraced.** For the 100 s after the last clock jump, timers of 0.5 and 0.7 s ran only every 1.5 and 1.4 s. Periods may be missed, so no promise broke.

## Promises

A promise counts as checked if a check bears on any of its terms. Most have terms that no check reaches.

- **Broken by the scripts:** P6, P66, P179, P180, P181, P199. **In doubt:** P171.
- **Flagged, and judged to hold:** P32, P110, P111, P116, and P114 but for its known issue.
- **Checked, and held:** P1 to P4, P7 to P9, P11 to P31, P33, P34, P36 to P53, P55 to P58, P60, P64, P67 to P69, P75 to P78, P80 to P82, P86 to P96, P98 to P108, P112, P113, P115, P119 to P122, P125 to P128, P131, P134, P135, P140 to P147, P150 to P160, P162 to P164, P166 to P168, P170, P174, P175, P182 to P185, P187 to P198, P200 to P212, P214 to P216.
- **Exercised, with no check of their own:** P5, P10, P35, P54, P59, P61, P63, P71, P73, P83 to P85, P97, P109, P118, P130, P132, P138, P178, P186.
- **Not checked:** P62, P65, P70, P72, P74, P79, P117, P123, P124, P133, P136, P137, P139, P148, P149, P161, P165, P169, P172, P173, P176, P177, P213. Nor were power cuts that lose unsynced writes (P1, P3), as the machine refuses FUSE.
