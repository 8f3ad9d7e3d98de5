# Seniority for retries

**Problem.** Under a lasting fivefold overload, `hence-check` found [three writes that waited 17 to 24 s](runs/outside-check.md), against its limit of 15. Each had been refused over 30 times.
A queue that sheds was a lottery, and a client that backs off draws ever fewer tickets. The simulator showed the same with 6,000 clients who retry as the check's do.

| Option | Why not, or why |
|---|---|
| Rank by the date in a UUIDv7 key | A client can lie, and clocks differ. Queries have no key, and other keys no date |
| Admit by a hash of the key, as DAGOR does by user | It refuses the same calls every time, until the hash changes |
| Never serve mutations newest first | A queue that sheds is oldest first nearly all the time. The lottery is at its door |
| A signed time in the 429, for the client to send back | It needs no memory, but helps only clients that know of it |
| **The gateway remembers whom it refused** | Any client is helped, and none can claim more than it has waited. It costs a hash for each refusal, and 8 MiB at most for a function that is shedding |

Only the last was built. Retries get every second turn and not all, so that clients who never retry cannot be starved by those who always do.

| The longest wait | Before | After |
|---|--:|--:|
| Simulated for 12 s, where one turn for every client takes about a second | 12 s | 2.3 s |
| `hence-check`, first share | 18.9 s: **failed**, and stopped after 34 s | 6.2 s: passed, in 186 s |
| Second share | 18.3 s: **failed**, and stopped after 117 s | 8.2 s: passed, in 263 s |

The four shares ran once, side by side on four cores each of a quiet host, on 4c0818a and on that with this change. The new ones got 1.3 million 429s. The failed run's list of faults had not been
written down, so these took the three that it is known to have met:

```
hence-check run --seed 914605 --rooms 60 --pause-ms 2 --share 1/2 --only "kill executors,stutter two caches,kill a gateway" --rounds 10
```

**The price** is that first attempts get fewer turns. Between faults, the p90 of writes rose from 0.7 and 0.8 s to 1.0, and the p99 of reads from 250 and 280 ms to about 400.

**Limits.** Seniority is each gateway's own, and lasts for 100,000 to 200,000 later refusals of that function, or until it stops shedding. Equal queries of different clients count as one.
And retries that come back in the same millisecond get only a window's worth of places: the first scenario had no jitter, and failed with seniority too.

## Tidying, at the same time

- The executor's run queue is now a `FairQueue`, and the gateway times its turns with `OwnTurns`, which counts the work of `poll`.
- `Transit` forgets a distance after one to two minutes. As in LEDBAT, a queue on the way that never empties for so long then passes for distance. That was reasoned, and not measured.
- Any reply but `Overloaded` ends a lane's back-off.
