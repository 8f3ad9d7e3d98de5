# Large responses had sends repeated

**Found by** [an independent check of the write path](../runs/the-write-path-checked.md#on-real-processes).

**How it showed.** 300 sends were each answered with 1 MiB. The receiver got 454 requests, and other calls waited up to 5 s.

**Cause.** A gateway sent 256 at once, whatever it would take to save their responses. Claims ran out meanwhile.

**Fix.** Requests whose responses are kept have a window for each app and origin. It starts at 4. A response that is saved within 2 s makes room for as many as would add up to 1 MiB, and a slower one halves it.
No more are claimed while one has waited 2 s for it. One that still waits after 15 s is not sent, and is claimed again with no try used.

The first form began at 16. The first responses then kept every executor silent for 5 s, some were not saved in 30 s, and up to 15 requests in 300 were repeated with other seeds.
To refuse the first claims instead would have had dispatchers back off in every burst of small sends.

**Test.** `no_send_is_repeated_if_many_large_responses_come_at_once`, which was the expected failure. Its bodies now really have 1 MiB.

**Cost.** In a burst of such requests, all but four at each gateway wait for the first response. An origin whose responses are small and then suddenly all large can still have requests repeated.
