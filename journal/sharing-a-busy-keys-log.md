# How workers read a busy key

**The problem.** A key may have a million changes since its last fold. [Reads of such keys](bugs/busy-keys-held-up-stores.md) went through them all in one step, and copied them for each worker.

| Option | Why not, or why |
|---|---|
| Workers lock the whole history | A worker waits for the disk, and the serving thread would wait for it |
| Persistent trees, which a worker copies in one step | What a worker finds is lost, so a cold set is counted again by each read. Every read would pay for the trees |
| The serving thread makes a digest for each read | A page's digest depends on rows that only the worker can read |
| **One log for each busy key, under a lock that nobody waits long for** | Chosen. A thread that cannot have it passes the read on |

Only the last was built. The serving thread adds new touches through a second lock, so it never needs the first. Workers get the generation's chunks, which takes a step for each thousand changes and is done once for each snapshot.

**A wrong guess.** At first a map was sorted as its changes came, for a minute after any read. With one `get` in 9 s of a map of a million fields, three stores' serving threads went from 0.2 cores to 0.9,
and on three cores other apps' reads took 270 ms. Now only pages have that done, for 10 s. A `get` looks through the unsorted changes, which is about 64 times cheaper, and spends as long again on sorting some.

**What is left.** The first page of a very busy map waits while a worker sorts its changes, which is about a second for half a million. No other key waits for that.
