# Checking retired keys, ordered ids, gained guards and streams

## The problem

Of five new features, `hence-check` covered only indexes. The others had end-to-end tests, which meet a few kills and no partitions, lost disks or power cuts.
The simulation has no command line to build a stream with, and the check already has every fault, so they went into the check.

## How each is judged

| Promise | The clients | The judge |
|---|---|---|
| Retired keys | Write, date and retire keys of all seven kinds. The same request counts each step in a family that is never retired | Those counts say exactly what the view must hold: nothing after a retirement, and else every write |
| Ordered ids | Three at once read a chat's greatest id and make more, also in callees, with a guard and without | Each request's ids rise from the one that it read, and none is made twice |
| Gained guards | Send each key twice at once, and again later. Odd editions of the app give the mutation a guard, and the first deploy of one comes after 2 s | A key has one outcome and counts once. No two calls of guarded code had the same turn |
| Streams | Writers race on an id and then leave it. Two readers a shard stall, drop batches, forget `done` and lose their tokens | A receiver that keeps the highest versions equals a scan at the end |

The stream's writers must leave each id. With the dozen ids of the indexes' clients, a later write would cover up every lost change.
Its audit does not wait for an expiry that is under 30 s old, as that would add up to 20 s to every run.

The author of these checks had read the features' code, though not written it.

## On a broken build

One build had all four faults below. It was run twice with `--only 'kill executors'`, first on cores with a load of about 200, and then on quiet ones.

| Fault | Checks that failed |
|---|---|
| `retire` gives a date in the past | 29 of 142, and 69 of 254 |
| An ordered id begins with milliseconds | None in the starved run, and 2 of 135 |
| The gateway forgets that a mutation once had no guard | 17 of 382, and 74 of 608 |
| `done` removes entries without `onlySeen` | 2 of 24, and 1 of 36 |

The judge's own tests give each checker histories that are wrong in one way.

## On a sound build

| `hence-check run --short` | Outcome |
|---|---|
| A development build, on six shared cores with a load of over 200 | Convergence and progress failed, and the run was cut short after three faults. No answer was wrong |
| An optimized build, on the same cores | The same two failed, with waits of up to 22 s. No answer was wrong |
| That build and seed on eight quiet cores, in two shares | Passed |
| After the [sweeps were thinned](indexes.md#sweeps-that-had-nothing-to-remove), the same way with another seed | Passed |

A run of ten other faults passed on the shared cores: deploys, rollbacks, jumps of the clocks, old registries, a lost id and a long freeze. With `--receipt-life-s 90` and a load of 400, convergence and progress
failed after `freeze a machine past its receipts`, and no answer was wrong. That run was not repeated on quiet cores.
