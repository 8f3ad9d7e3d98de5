# What live queries may take of a gateway

Reruns were paced by the executors' time alone. But a machine has many executors, and one thread each for its gateway and its cache. So enough watches [filled the one](bugs/batches-take-a-gateways-thread.md)
or [the other](bugs/woken-watches-fill-memory.md), and slowed every app there.

All figures are of single runs of an optimised build, on four cores of a busy host, with 12 executors. They are the median time of another app's cold reads, which is 4 to 10 ms when idle.

## Reruns

80 clients each watched 256 queries of 190 keys.

| With | Median |
|---|--:|
| No sorting for each query, and reruns paced to a quarter of the thread, at 5 µs a query and 50 ns a key | 122 ms |
| Twice those prices, and fewer reruns at once the more they have under way | 11 ms |

The first guess was that pacing would be enough. But the prices were half of what a profile showed, and the thread had only half a core, so it was full. With 1,024 queries under way, each turn was long too.
The lane's window did not prevent that. Probably it took the thread's loss of its core for a stutter, which was not traced.

The cost is reckoned from counts. To time it would have charged apps for the moments at which the thread had no core, and made the simulation's runs differ from real ones.

## First runs

Ten times as many clients showed two more faults.

| With | Batches answered in about 40 s | Median |
|---|--:|--:|
| Every new batch begun at once | 97 | 108 ms |
| An entrance that lets in a few at a time | 377, after which memory for waits was full | 53 ms |

**Nearly all work was lost.** The lane shed, and a batch failed if any of its 256 queries was refused. Now a new wait queues for its first run, and is refused there.
A run that gets no answer for 250 ms gives its places back, or one slow function would keep out the app's other watches. That let the collapse back in: with one slow executor, 2 of 1,000 batches were answered
in a test. So a batch that has begun now tries a refused query again, and runs one fewer at a time for each refusal. Over 170 of the 200 that the executor can run are then answered.

**A wait ran before it learnt that there was no room for its keys,** and did so again at each retry. The gateway now remembers for 10 s how many keys that question read, and refuses it at once.
To guess from the function's usual number was rejected: a batch's queries may share their keys, so the guess would refuse waits that fit.

With 10,000 watches of 2,000 keys, 2,790 waited and the rest got 429. The node stayed under 210 MB, and `/health` took at most 33 ms. The load's one process was too busy to time other calls.
