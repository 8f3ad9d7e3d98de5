# A watch went back to a frozen gateway

**How it showed.** It was stale for 57 s of each minute of the outage.

**The cause.** The request that tried whether the gateway was back could be a long wait, whose silence passes for no change.

**The fix.** Only requests that are answered at once go to a gateway that has failed.

**Tests.** `sdk/test/watch.test.mjs`.

**What it cost.** A client that only watches stays at its second gateway.

**Found by** an independent test.
