# Placing ranges

## The problem

Placement took all stores to be alike, and kept them in as few sets of three as it could. So a slow or small machine got as much as
any other, and a lost store was refilled from two peers into one, at 46 MB/s. Spares had a rule of their own, with two thresholds on a
cluster-wide average, which was not consulted during a repair.

## One measure

A store's **utilization** is the highest of its disk's share, its load's share, and a stand-in for its part of the keys that never
passes 0.35. Every move goes to the store where that will be lowest, after failure domains and room. A move for balance must leave its
target a tenth below where its source was, so each lowers the higher of two utilizations and they cannot go round in a circle.

A spare that is not in use counts as half utilized. That replaced the rule for bringing spares in: one is chosen just when every other
store would be worse, in a repair too, and in the zone that needs it. It is let go when a trial placement of its ranges leaves every
taker at or below 0.35.

We considered a weighted sum, as before. Its weights had to shift with the load, and its value meant nothing to an operator or to the
rule for spares. The price of a maximum is that uneven load is left alone while the disks are the fuller resource.

## Measuring speed

A store reports the keys that it handles in a second, and how busy it is: the time that its serving thread runs or waits for a core, or
that its readers spend on their jobs. The ratio is its speed. Three things keep that from chasing noise:

- An idle store is still busy with ticks, and would seem infinitely slow. Its speed is drawn towards that of all stores together,
  and is never taken to be below 1,000 keys a second.
- Readings taken during a copy are left out. Otherwise each move would make two stores look slow, and call for the next.
- Load below about 0.18 is hidden by the stand-in.

One run, on three cores of a busy machine: nine stores, caches off, 1,000 requests/s. One store's serving thread was then made to share
a fourth core with three busy loops. It went from 12 ranges to 8 within a minute, its zone's other two took 14 each, and nothing moved
in the last 20 s or in any other zone. It was 0.30 busy at the end, against their 0.15. No request failed.

That gap shows a limit. A range's load is the mean over its replicas, and in that run one zone answered nearly all reads. The time that
folds take is not counted either, so a slow disk shows only through reads that go to it.

## Copysets against scatter

With few distinct sets of replicas ([copysets](https://www.usenix.org/conference/atc13/technical-sessions/presentation/cidon)), three
failures at once are unlikely to be one set. With many, a lost store is refilled by many at once. These figures are calculated, for
three zones and 12 ranges a store:

| Stores | | Sets | Chance that 3 random failures at once lose data | Stores that refill a lost one | Rate of loss from independent failures |
|--:|---|--:|--:|--:|--:|
| 12 | copysets | 4 | 1.8% | 2 into 1 | 1 |
| 12 | scatter | up to 48 | up to 22% | 8 into 3 | 1.3 |
| 60 | copysets | 20 | 0.06% | 2 into 1 | 1 |
| 60 | scatter | 240 | 0.7% | 12 into 12 | 0.08 |
| 300 | copysets | 100 | 0.002% | 2 into 1 | 1 |
| 300 | scatter | 1,200 | 0.03% | 12 into 12 | 0.08 |

The last column is the number of sets times the square of the time to refill, taking each target to copy at the same rate. Scatter is
twelve times as likely to lose something in a sudden triple failure, and then loses a twelfth as much. That is outside the promise of
two machines or a zone either way. We chose scatter because a slow refill is paid for at every failure: the ledgers cannot trim for a
dead replica, and two stores bear all the copying while they answer reads. With six stores or fewer a lost store's zone has one taker, so
those clusters keep copysets. A cluster with more than 12 ranges a store becomes more scattered as they move, and nothing bounds that.

Scatter has a ledger's leader filter records for each store, where three replicas used to share the work. With 12 stores and 1,500
requests/s of the write mix, three runs each on a busy machine, the ledgers took 4.3, 4.6 and 4.9 s of CPU with copysets and 5.1, 5.2 and
4.7 s with scatter. The relays, whose work is the same in both, varied with them: the ratios are 2.42, 2.30, 2.39 and 2.44, 2.33, 2.39.
So the cost is not visible at that size. It has not been measured at a high rate.

We first scattered only a new cluster's ranges. But a fleet is founded by its first few stores and then grows, and in the model
some stores of 24 then had fewer than six peers. Balancing now prefers a target that shares little with the range's other replicas.

## Many moves, few writes

A move names its source. A store is the source of at most four and the target of at most eight, and two of each for balancing. A range
under 64 MiB counts for less: one seed had 500 tiny ones, and at eight a heartbeat or two their repair took over 30 s. In the
model, all 12 ranges of a lost store begin to move in one write of the map. The time between writes grows with the map, to 1.6 s at
6,400 ranges. The rate of a real refill has not been measured with this placement.

At first a small range counted for at least an eighth of a copy, which only moved the problem. Seed 42046996 had 1,280 ranges of a few KB
and one store left to copy them from: 32 at a time, that took 26 s, and the ledgers could not trim meanwhile. It showed as a ledger that had
not scrubbed its disk in time, which was the wrong place to look. Now a small range counts by its bytes alone, and the same repair takes 4 s.
The stores bound the rest themselves: each receives eight copies at a time, and sends at most 32.

`Planner::offers` is the only place that says which stores may take a range, once the cluster is founded. Dividing the keys into shards
is a filter there.
