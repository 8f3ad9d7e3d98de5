# The record of a047f025, held against the promises

An independent check ran eleven machines on three cores (r1 to r8), and six older outside loads. From r2 on it added the shipped client on a lossy link, and dates that are renewed under guards. Imports, deploys, secrets, exports, scaling, pauses and revocations are drawn throughout, and in r1 to r6 growth and settings. Each run was made once; the main load recorded 149,334 requests in all. The raw records are deleted.

## Runs

| Run | Faults that occurred | Checks held (judge; extra) | Result |
|---|---|---|---|
| r1, 150 s | kills, pauses, flapping, cut, packet loss, two clocks, all killed, wipe, slow and failing disks, etcd down, drains, executors; backup, 2 restores | 614,521 | passed |
| r2, 180 s | controllers cloned and falsely taken over, rolling restarts, read errors on all disks, leaders; backup in MinIO (paused 1 s), 2 restores | 312,345; 36,854 | **failed**: A, B, E |
| r3 | disks that lose what was not synced | none | **not run**: the FUSE mount was refused ("Operation not permitted") |
| r4, 150 s | upgrade from 929ce747 under load, old images, all killed, random storms with old disks, frozen etcd, rolling restart, 2 restores | 374,786; 24,560 | **failed**: D |
| r5, 150 s | receipts of 20 s, 1 MB ranges, deletions; etcd emptied and restored, full stores, links, storms, `ledger recover`, offline export | 241,721; 28,444 | **failed**: B, D, F |
| r6, 150 s | large values, 4 ledgers; rot, wipes, a zone, cuts, leaders, frozen etcd, 2 restores | 154,689; 28,138 | **failed**: B, D |
| r7, 130 s | three edits that timed out on frozen etcd; a pause, slow and failing disks | 448,509; 48,200 | **failed**: B, E |
| r8, 50 s | all wall clocks jump, eight times, by -900 to +20 s | 115,463; 20,363 | **failed**: H |
| reads/model, seed 41 | growth, deploys, settings, pauses, moves, 1 MB cache | 49,393 answers | **failed**: C |
| connectors/watches | secret, scale, pause, kill | none usable | **failed**: G |
| operator/storm, seed 43 | 23 events, 12 restores, 8 offline exports, `storage recover` | 11,398 writes | passed |
| control/chaos, seed 45 | 9 faults | 15,244 mutations | passed |
| jobs/load, seed 42 | 14 kinds of fault, 11 walks | 21,096 reads, 5,451 jobs | passed |
| runtime/isolation, seed 44 | its default faults, 60 s | not counted | passed |

## Every failure

- **A. Product.** Two cloned controllers and their originals all exited: [a copy was refused](../bugs/copied-controller-replaced-itself.md). So r2's rolling restarts ran with four controllers.
- **B. Product.** Renewals were saved on expired data without a rerun (12 flags). Their timing fits that cause; they were not each traced.
- **C. Product.** One false 422: [at a long field](../bugs/reverse-page-refused-at-a-long-field.md).
- **D. Lead, no case.** Three calls (four keys) saw a key cleared 70 to 840 ms before its date, by their own `ctx.now()` and by the wall clock. No clock was wrong. Cluster time was ahead, and twice `ctx.now()` went back along a guard.
  Probably `request_time` (executor/src/admission.rs) flips at a lead of 1 s, so one run clears the key and its rerun is dated a second earlier.
- **E. The checker.** In r2 it took `ctx.now()` for wall time, though P27 allows a second (76 flags, of which three were read; some may be D). It was corrected before r4. In r7 it refused one legal order: two plain writes that outlived a concurrent expiry.
- **F. Untraced.** One send arrived 1.6 s after `jobs --pause` returned (P171), in a storm that freezes gateways. It may have been in hand already.
- **G. The old load is out of date.** It expects a secret in an `AppError`'s data, which is now struck out (in the changelog), for a calling function too. Not rerun.
- **H. The checker does not model jumps.** Six keys expired early by the wall clock. The three that were read were dated while all clocks were 2 or 20 s fast; clocks.md covers only jumps of over 30 s.

## Promises

- **Broken:** P33, P152, P198 (C); P5, P57, P196 (A), and there `verify --all-up`, on which P60 relies, passes with a controller gone; P153 (B, and perhaps D). **In doubt:** P171 (F).
- **Judged on the record, and held:** P2, P3 (kills, not lost syncs), P15 to P29, P31, P32, P34, P36 to P43, P45, P46, P51, P67, P75, P76, P91, P95, P97, P99, P100, P102, P105 to P108, P110 to P114, P116, P119 (not its order of arrival), P125, P135, P140 to P143, P150, P154 to P156, P158, P159, P162, P164, P178, P180, P183, P184, P186, P190, P192 (`Math.random` only), P203 (`verify` only), P206.
- **New, and held in part:** P60 (4 rolling restarts), P86 (7 rounds, no wrong answer; but see A), P88 (3 timeouts said `outcome unknown`, and undid nothing), P96 (7 rounds of passing read errors on every disk; not the 30 s exit), P160 (verify, 2 restores, keys in no log or status; not `If-None-Match`).
- **Exercised with no loss or wrong answer, but their own terms and times were not judged:** P4, P8 to P12, P30, P35, P48 to P50, P52, P54, P55, P58, P59, P61, P63, P64, P69, P71, P73, P81, P83 to P85, P89, P92, P103, P109, P115, P118, P130 to P132, P138, P179, P182, P189, P194, P202.
- **Not checked:** P1, P6, P7, P13, P14, P44, P47, P53, P56, P62, P65, P66, P68, P70, P72, P74, P77 to P80, P82, P87, P90, P93, P94, P98, P101, P104, P117, P120 to P124, P126 to P128, P133, P134, P136, P137, P139, P144 to P149, P151, P157, P161, P163, P165 to P170, P172 to P177, P181, P185, P187, P188, P191, P193, P195, P197, P199 to P201, P204, P205, P207 to P216.
