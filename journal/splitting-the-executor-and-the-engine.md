# Splitting the executor and the engine

`Executor` had methods in 15 files, and the runtime's `Engine` in 21. The files were short, but each could reach all the state.
Any of the executor's could refuse or restart a job, so no one place showed how a request ends.

## What was done

- **The executor's parts return what is to happen** (b5a0eb03). `Admission`, `Runner`, `Remote`, `Misses`, `GuardQueues`, `Commits` and
  `Memory` each have their state and one `impl`. A part that cannot go on with a job returns an `Ending`, and `lifecycle.rs` acts on it.
- **The engine's parts hide their fields** (b13ef362). `Running` has the lent host and the `unsafe` that goes with it, `BrokenLimit` the
  failure that cannot be caught, and `Natives` their table. A call, a memo's lookup and a merge have their own methods.

The other way for the executor was a core of jobs, with `refuse` and `restart`, that is handed to each part. It was not built: every
part could still have ended any job.

Two things are as wide as before. The executor's parts share the tables in `Work`, since a running function must reach them through
`Host`. Most natives take the whole `Engine`, since they and JavaScript call each other.

## How we know that nothing changed

`hence-sim --focus F --replay N` prints every message of a run. For 34 runs, in ten series, the programs from before and after printed
the same bytes, apart from two lines that differ between any two runs: the plan, and the time taken. That is a stricter test of a
refactoring than any number of seeds that pass, and takes a few seconds a run.

| CPU, µs a request | Before (fa4691e3) | After (7d3f6186) |
|---|---|---|
| The executor | 86.2, 80.5, 86.4 | 87.7, 86.7, 86.0 |
| All other roles, whose work did not change | 357.5, 343.8, 348.3 | 375.1, 362.5, 338.5 |
| The executor's share | 19.4% | 19.5% |

These are `quick` builds in turns, by `EXECUTORS=1 scripts/measure -- --users 5000 --posts 4 --rate 2000`. The cluster and its driver
shared two cores of a busy host, so the runs missed their latency limits, and a change of under about 3% would not show.
