# An overload of long requests answered nobody

**How it showed.** About 1,000 clients called a request of ten functions. None was answered or refused in 70 s, where 12 clients got 9 to 15 answers a second.

**The cause.** A gateway learns of a queue from answers, and widens its window while there are none. Executors refused only for a first step's wait. So all requests began, and ran out of time together.

**The fix.** An executor watches the waits of requests that have run for over half a second. While those are long it halves how many of that function may run, and refuses the rest, which narrows the gateways' windows. Those over the limit go back too, once they have used a quarter of their time.

**What failed.** Sending them back after one second threw away bursts that would have ended in time, as `executors_that_wait_for_a_core…` showed. A limit of 4 or more that widened whenever few requests were old gave a fifth of the calm rate: the client allows a first attempt only 2 s. The mean wait of a step missed requests that read 100 cold pages, so each request's waits are added up.

**Tests.** `long_requests_that_queue_at_each_step…`.

**What it cost.** The work of the requests that go back. In one run on a crowded host, 540 clients got 5.9 answers a second and 12 got 6, but the first 20 s had only 1.4. With cold pages, 900 clients got 3.1 and 12 got 10.

**Found by** an independent test.

**An independent test** spread the same load over 20 functions, and nobody was answered for 40 to 50 s: each function had too few requests for a limit. Once three functions have had long requests lately, they now also
share one. In one run, 405 clients then got 1.2 to 3.7 answers a second in each 10 s, where 6 got 4.5. The test is `a_crowd_that_is_spread_over_many_functions…`. The cost is that such functions can keep each other out.
