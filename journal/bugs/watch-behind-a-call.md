# A watch showed a post that a call had found hidden

**How it showed.** On a link of 1 Mbit/s, a call said that a post was hidden. A second later the same client's watch showed the post, from an answer that had been on its way.

**The cause.** Such an answer was dropped after a mutation or a join, but not after a read. Nor was it after a call of another client in the same session.

**The fix.** Every call that brings a token, a function's error too, overtakes the requests of all its session's watches. Tokens cannot be compared, so an overtaken answer is not shown, and the watches ask again.

- A read does not end a waiting request, so reads cost an idle watch nothing. Ending it, as a write does, would run every watched query again for each read.
- The dropped outcomes are kept, and the next request names their digests. So a large result is not fetched twice.
- Calls that return during that request are held until its answer, or else frequent ones would have every answer dropped. The hold is three times as long as the watches last took, between 1 s and 15 s.

**Tests.** `no result is older than a call…` and `reads that come faster than answers…` in `sdk/test/watch.test.mjs`.

**What it cost.** A change that follows a read runs the queries once more, and calls may wait for that run. A call with a session of its own never waits.
These are single runs of 8 s on two shared cores. Four loops read a counter through the watching client, while another client raised it about 25 times a second.

| The watched query | | Results | Behind a call | Calls | p50 | p99 |
|---|---|---|---|---|---|---|
| Quick | Before | 33 | 0 | 2,329 | 4.8 ms | 27 ms |
| | After | 33 | 0 | 3,057 | 3.0 ms | 22 ms |
| 0.1 to 0.3 s | Before | 30 | 30 | 2,237 | 5.0 ms | 34 ms |
| | After | 21 | 0 | 1,280 | 5.0 ms | 207 ms |

**Found by** an independent test of the clients.
