# A page's mutations waited for watches that got no answer

**How it showed.** While a page's queries kept failing with a 503, six likes showed as done, but only two were saved in 106 s. The rest would have been lost if the page had closed.

**The cause.** After results had been kept back for 500 ms, the next mutation waited for an answer with no limit. And once one hold of a call had run out, the client took the watches to be slow, and held each write for 15 s.

**The fix.** Both waits go by how long an answer has really taken: three times that, between 1 s and 15 s. When a hold has run out, the slow request is left to end, and nothing more waits for it.
If it is answered after all, that gives the time for the next hold. So slow watches still get results between frequent writes, and failing ones cost about a second for each request.

A gateway makes a query's timeout that query's own outcome only if the client has allowed the whole limit of 30 s. By doubling from 2 s, a client never did before it gave up, and its next request began at 2 s again.
So the watches' patience now quadruples, and each of their requests allows twice what the last one took.

**Tests.** `watches soon allow…` in `sdk/test/watch.test.mjs`, and `mutations are all sent though…` and `results come between mutations…` in `sdk/test/live.test.mjs`.

**What it cost.** A slow query's answer that a write has overtaken is fetched to its end before the next is asked for. Watches take 10 s instead of 6 s to get past two frozen gateways.

**Found by** an independent test of the clients.
