# A snapshot is one number, not a vector clock on each key

## The problem

The usual way is causal metadata on each key, and three things go wrong with it: vectors that
grow with the writers, versions pinned in a cache that dies, and versions evicted by scaling down.
All three come from one choice, that executors are the units of time and caches the holders of
versions.

## The options

**A clock and a dependency map on each key** (Anna, Cloudburst). We encoded the smallest clock we
could think of, five bytes a writer, beside our own values
(`cargo run -p hence-lattice --example metadata`). Bytes for one key, with a 200-byte value:

| Writers | With a clock | With 10 dependencies | Hence: register | counter | set of one member | token |
|---:|---:|---:|---:|---:|---:|---:|
| 1 | 208 | 429 | 204 | 6 | 17 | 39 |
| 10 | 253 | 924 | 204 | 6 | 17 | 39 |
| 300 | 1,704 | 16,885 | 204 | 7 | 17 | 39 |
| 3,000 | 15,204 | 165,385 | 204 | 8 | 17 | 39 |
| 10,000 | 50,204 | 550,385 | 204 | 8 | 17 | 39 |

The counter grows by the digits of its sum. These are folded values; the peak before folding is in
[the scenarios](runs/scaling-scenarios.md#metadata-bloat). Cloudburst's own encoding was measured earlier at 42 KB for
3,000 writers, so our clock flatters it. The clocks were only encoded, never built into a system.

**A cut kept by each cache** (HydroCache, CausalMesh): what travels with a request grows with what it
read, or with the number of caches. Read about, not built.

**A stable time** (Cure, PaRiS): one timestamp is a snapshot, but each write takes a two-phase commit
across the owners of its keys. Read about, not built.

**A stable time, with a request's writes as one record.** Chosen. The record goes to one ledger,
which stamps it above all that the request saw, so there is nothing to commit across keys. The round
to three disks was needed for durability anyway, and it decides exactly-once for free.

## What it costs

- Other users see a write about a tick later, and one stalled ledger makes everyone's writes late.
  A session's own writes do not wait: its token names them, and they are laid over the snapshot.
- Every store and relay hears from every ledger each tick.

## Two things that we changed from the first design

**Followers fold in stamp order.** Records arrive in any order and merge by union, but nothing is
folded until the frontier says that no earlier record can come. A remove is then always folded after
the inserts that it saw, so there are no tombstones, a register needs no stamp, and feed entries need
no order key. The rule that a ledger must refuse records with old snapshots existed only to protect
the collection of tombstones, and went with them. A narrow form of it came back later, to let a set
forget concurrent inserts ([store-history-and-layout.md](store-history-and-layout.md)).

**Counters are integers**, in billionths. Replicas and caches group the same adds differently (a
relay sums a tick's adds into one), and floating-point sums depend on the grouping.

One thing is weaker than it could be: the writes of one request are a sequence, so two parallel
`ctx.call`s that write the same element take effect in the order that they return, not as concurrent
writes.
