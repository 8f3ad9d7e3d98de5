# What a store spends on a key that no cache has

**Problem.** With 5% cold requests, the p99 of reads is nearly a cold page's time. With 200,000 users and seven runs, finding a place in the
runs' indexes was 18% of the serving thread, and asking the kernel whether a block is cached about 5%. Adding a fan-out to its feeds' logs was 8%.

| Change | Why |
|---|---|
| Tables pin their segments, and all runs are searched together (c6aaa3b) | A fan-out puts a user in nearly every run, and each search was several trips to memory in turn |
| After 16 cached blocks in a row, a file is read with `RWF_NOWAIT` and no `mincore` (70e521d) | It saves a system call. A wrong guess starts a read into the kernel's cache, so a file that misses is asked about again |
| A key gets a log after 32 changes, and not 8 (1aa579f) | Feeds are written far more often than they are read. It took that 8% to 2% |

The `costs` example, side by side on a quiet host, in µs of the serving thread. Feeds were run twice, and pages once.

| | Before | Runs searched together | And no `mincore` |
|---|--:|--:|--:|
| The newest 25 of a feed, after nine minutes of posts | 28.3, 26.7 | 18.7, 23.5 | 15.3, 17.1 |
| A page of 65 keys, all cached | 117 | 113 | 82 |
| The same, a quarter cached | 195, with one more run | 146 | 153 |

So skipping `mincore` does no harm to speak of when memory is short: both read 51.6 KB a page from the disk, in 50 reads. Those overlap,
as a page then took about 1 ms. With eight pages at once the disk was the limit.

**End to end it is small.** At 28,000 requests/s, stores' serving threads took 22.5 and 22.6 µs a request before these and the
[move to small pages](one-background-budget.md), and 20.4 and 20.6 after, of about 195 in all. We had guessed at hand-offs between threads, but
with the data in memory under 0.3% of keys go to a worker. Much of the rest is wake-ups.
