# Live queries

## The problem

Murmurline's page asked for its timeline four times a second. For four million open pages even once a second is more than the whole evening's peak. A page should
instead be told of a change, with the same promises as a call: one snapshot, never backwards, its own writes, every barrier.

## A call that waits, and not a stream

A stream needs a protocol for resuming, and state that a dead gateway loses. A call that waits has neither: the client holds a token and a digest, and any gateway can go
on from those. Each run is an ordinary call, so leases, credentials, windows, retries and fairness apply with no second copy of any. The price is that a change runs the query twice, once
when it wakes and once when the client asks again.

## Who says that a key has changed

| Option | For | Against |
|---|---|---|
| Pin the keys among the cache's watches, as the design suggested | No new messages | Forgetting, listing after a move, replays and eviction would each need a case for pins. Values would be sent for keys that nobody has cached |
| The gateway subscribes to relays itself | No hop | A second connection to each shard, and a second copy of choosing and leaving relays |
| **A conversation of its own, on the cache's connections** | It inherits the choice of relay, and its gaps and imports. It carries only tags and times | A second table in the relay, and a lookup for each write while anything waits |

Only the third was built. Its hooks in the relay and the cache server are a few lines each.

A wake is only ever a hint to run, and no result rests on it. So a mistake there can make a page late, but not wrong. For the same reason nothing tries to prove that
a wait slept safely across a change of relay. One idea was to move a wait's snapshot up to the cache's frontier first. That is unsound: the new relay may lag behind that
frontier, and die before it has reported a write. All the shard's waits run again instead, spread over up to 4 s, and a real write goes ahead of them.

## One snapshot for a batch

The first query chooses the view, and the others are then sent exactly that one, sixteen at a time. The gateway could have chosen its floor and sent all at once, but the floor
is some ticks old, so every run would be stale and would miss the cache.

A change runs the whole batch. To run only the queries that it touched, the gateway would have to keep them between calls, and have the relays' word that the others are unchanged.
That would make 1 run of 2 × N, and is not built, as results would then rest on the wakes.

## Measured

[Scaling](../docs/internals/scaling.md#live-queries) has the benchmark. Its first run, on a busier host, gave 20 ms at the median and 51 at p99, and 72 at p99 with `--batch 4`.
In a debug build, with the cluster and a Node client on two cores, from a write's answer until the client had its results:

| | ms |
|---|---|
| 1, 16 and 256 watches of one client, all changed | 4 to 12; 4 to 13; 8 to 20 |
| A query of 10,000 keys | 13 to 15 |
| A result of 3 MB | 26 to 88 |
| The last of 6,000 waits on one key | 614 |
| Every executor killed just before; the client's gateway killed; the cluster stopped and started | 44; 58; 164 |

A key that was written without pause for 3 s had its wait run 13 times. With all controllers frozen, a wait got its 503 after 2.4 s.

Each rule was taken out in turn, at b176504c. The first seed of `--focus watches` that then fails:

| Rule | 790 | 791 | 792 | 793 | 794 | 795 | 796 | 797 | 798 | 799 |
|---|---|---|---|---|---|---|---|---|---|---|
| Seed | 0 | 0 | 0 | 5 | 0 | 3 | 0 | 7 | 3 | 5 |

Most simulated watchers watch a key that is written just once. On a busy key the next write would hide a lost wake.

## Murmurline

Its page watches its timeline and its notifications. Older posts are more pages of the same query, since a watch for each page would leave a gap whenever a new post moved the first one's end.

| Choice | Why |
|---|---|
| A deleted post is a `null` in its own register | Feeds and replies still name it. With `clear` it would be `missing`, and a list of deleted authors would be one more read for each card |
| It stays in timelines, as `{id, hidden: true}` | To leave it out, each request would have to look into every card, which are otherwise copied as text |
| Only accounts are notified, and have lists of their posts and follows | Users of the app's key have no page and nothing to delete. So **the benchmark's calls pay for none of this, and do not measure it** |

| | Before | After |
|---|---|---|
| Instructions for a timeline, a thread and a reaction, on a cache that has everything (a debug build, under valgrind) | 205,700; 65,000; 61,800 | 206,400; 65,300; 61,800 |
| Misses of a cold page, in two runs each at 8,000 requests a second | 9.0, 8.9 | 8.9, 9.0 |
| CPU µs a request, in those runs | 340, 336 | 337, 334 |
| Cores of six idle storage nodes, whose dispatchers now look for its jobs | 0.189 | 0.188 |

Three of those four runs, two of them before, missed a limit on p99 on a crowded host. None had a wrong answer.

## What went wrong

- **HAProxy kept the waits of clients that had gone.** `option abortonclose` on their backend alone does nothing in 2.6: the frontend must have it too, which only `defaults` can give it.
  Other backends turn it off again, so a client that half closes still gets its answer.
- **Dropping the wait after each of the client's writes starves it,** if they come faster than answers. So once its results are 250 ms stale, a mutation's caller waits for the answer that is on its way.
  A client cannot tell a mutation from a query, so the answer to one now has `Hence-Mutation`.
- **One queue of reruns, oldest first, let anyone stop all updates.** Murmurline's `signIn` is an open query that hashes a password, so a thousand woken waits on it would
  have used the app's allowance for minutes. Reruns now queue by their cost.
- **The simulation kept one manifest for all series without jobs,** so this one's seeds failed if another series had run in the same process. Run alone, they had all passed.
