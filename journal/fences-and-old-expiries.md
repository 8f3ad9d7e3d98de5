# Fences, and the expiries that earlier releases left

[Dates are now part of values](expiry-in-values.md). That left two questions on the write path.

## How late may a run be saved?

A run reads at its `ctx.now()`, and is saved later. Without a fence, a slow renewal wrote an expired cart's total into the next cart.

| Option | Result |
|---|---|
| Fence every attempt 30 s after its time | Not built. `--request-limit-s` may be higher, and a long call that touches no date would then never be saved |
| Fence a run at the date of every key that it read and wrote | Built first, and dropped before it ran. A rate limit whose window is shorter than its run would starve, and so would a renewal of 1,000 keys of which one expires every 30 ms, which an existing test does |
| Hold the keys for the next run | The old design: 1,131 lines |
| **Fence at the date only what can carry data into the next life** | Chosen (`executor/src/fence.rs`). That is a clear, or a later date beside another write, of a key that the run has read |

Other runs that read a key's date and give it one are fenced at that for their first two runs, and then 30 s after it. A run that only writes is given the 30 s at once: at first it ran again too, for nothing, and a case that needs a late write to a window could not be set up. A run with no dates has no fence.

**What it costs.** A call that reads, changes and renews keys runs again whenever one of them expires under it. If one always does, it gets 504. A function that outlasts the date that it gives runs three times.

## Expiries that wait in stored data

They lie in `$jobs`, apart from their keys and mostly on other stores, so no store can convert them as it opens.

| Option | Result |
|---|---|
| Keep the old batches until none is left | Not built. Keys would be read past their dates, above all in a restored cluster, whose jobs are paused |
| Convert in `hence upgrade`, `restore` and `import` | Not built. Many machines are upgraded without any such command |
| **A flag on the app, and a thread beside the controllers** | Chosen. One path serves folders, backups and exports. The app has no executor meanwhile, so requests pay nothing |

The conversion is no state machine, so the simulation does not run it. `stored::waiting` does, on data of 929ce747 and 6e8331e6.

A debug build on a busy machine converted 120,000 expiries of 6e8331e6, half of them past. The app answered 7.5 s after `hence up` began, of which the start took 1.9 s, and every key was right.
So was every key when the cluster was stopped during the conversion and started again. Each was run once.

## Tests replaced

- `stored::waiting` now covers the app whose code sets no more dates, and reads its keys while jobs are still paused. `hence jobs` counts one job fewer, as a date is no job.
- `an_unfinished_deletion_holds_up_no_other_familys_expiries` waited for 3,000 due jobs. It now checks at once that the other family's keys are gone.
- `a_key_that_is_renewed_or_cleared_outlives_its_old_date` no longer counts jobs, and no longer resumes them.
- The simulation's check of the expiry jobs' fields went with those fields. `--focus dates` checks the values that are read.

## An app that was started amid its import

An independent check found that "the app has no executor meanwhile" was only a wish of the leading controller. An app was scaled up while an export of 6e8331e6 was staging, and that controller was frozen for 9 s.
The executors went on after the import's record: 397 of 527 reads saw keys past their dates, and 115 of 148 renewals brought expired data back for good. With no fault, three runs showed nothing.

| Option | Result |
|---|---|
| Refuse `hence scale` during such an import | Not built. The guide allows it, and executors can also outlast a `--max 0` |
| Have executors refuse by their own maps | Not built. Nothing orders an executor's map with the import's record |
| **Gateways hold the app's calls, and the record waits for that** | Chosen. It waits until every lease has that map, and the app has no executor or a request's time limit has passed |

The conversion also waits until no request can begin below its last record. Test: `an_app_that_is_started_amid_an_import…`.
