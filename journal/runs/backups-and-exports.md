# An independent check of backups, restores, repairs and exports

It ran on local clusters of real processes, on three cores of a crowded machine. Four sessions sent plain, guarded and barrier mutations with dated keys, to every kind of
family, with removes and values of up to 70 KB. Each request also read another session's count. The record had each one's answer, and when it was sent and acknowledged.
The script is not in the repository.

Each restored, repaired or imported cluster was judged by these:

- Every key is as a model gives it after some prefix of its session's requests, and no request in a prefix has read past another's.
- It has all that was acknowledged before the date, and nothing that was sent over 300 ms after it.
- A retry from before the cut gets its first outcome, and one from after it is applied once. This was not asked of imports.

## On 3d3fb188

| Run | Result |
|---|---|
| A ledger and a controller killed, a store added, an import, a deploy, a drain, all killed, the backup stopped and started; a restore to a date in each | All 8 were causal snapshots. **6 lacked writes from 2 to 74 ms before their date** |
| Its latest date on 6 stores; a backup of that, restored in turn; an export of both | Passed |
| Two downtimes of 40 s, one with the folder away | **All 4 dates lacked writes, from up to 5.4 s before.** [Fixed](../bugs/restore-to-the-wrong-date.md) |
| A key and a deploy while the folder was away | **An earlier date had the key.** [Fixed](../bugs/restore-with-a-later-deploy.md) |
| An export after a family's kind was changed | **It lacked that family, and did not say so.** [Fixed](../bugs/export-drops-a-former-kind.md) |
| A cluster of 282b1eab exported, backed up, and restored by a command that was killed five times | Passed |
| A window of 5 s through load, idleness, an import and 25 s without the folder; both ends of five live copies restored | Passed |
| Each of a backup's 25 files removed, changed and cut short | `hence backup verify` refused all 75 |
| Every store emptied, and later every store's files damaged, under load; `hence storage recover` | Passed. A first run timed out, as `hence up` waits for the repair |
| Two restores at once, two repairs at once, an old node's folder in a restored cluster, eight commands on a half-restored one | Passed |
| 250 exports from folders with files removed, changed or cut short at random | The 227 that said that nothing is lost had every write. 18 named a loss, and 5 had no folder left |
| A block damaged on every store, and `hence storage delete` | Three runs failed by the script's own faults: it did not wait for the scrub, left the block's other ids lost, and used a port twice |

## After the fixes

| Run | Result |
|---|---|
| The two downtimes | Three dates were refused, and the fourth passed |
| The key and the deploy | Passed |
| The first run, twice | All 16 were causal snapshots. **Two lacked writes from 9 and 28 ms before their date, and one had a write from 364 ms after.** The guide now says that such dates are estimates |
| `hence storage delete`, an export, and restores to before and after it | Passed. In an earlier run nothing was lost to delete, as one store kept a sound copy |
| A backup begun while every id was lost | It was refused as incomplete, until those were deleted |
| `hence-sim` from seed 770000: 150 seeds of `--focus backups`, 60 of `--focus restores` | Passed |
| The 28 end-to-end tests of these features | **One failed,** by a race in `hence up`. [Fixed](../bugs/up-starts-a-node-twice.md) |

## Still open

A copy of a cluster's folder has its secret and its backup's path, so no backup can tell it from the original after a move. One was started first, on another port, and went on with the backup.
The original warned and added nothing, and `hence backup verify` failed. A restore gave the copy's state, without the original's last 15 s.
That has [since been fixed](../bugs/copy-takes-the-backup.md) for a copy that can see its original.

Not tried: many machines, full disks, a repair after `hence ledger recover`, and files that expire during a restore.
