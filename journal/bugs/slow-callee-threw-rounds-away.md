# A slow callee sent its whole request back, again and again

**Found by** an independent test of [the bound on a slow lane's callees](hot-callee.md#the-slow-lane), which caused it. No release had it.

**How it showed.** Six clients called a mutation with three rounds of eight parallel callees of 0.12 s, on two executors. The slowest took 22 to 30 s, against 12 to 15 s on 424dc34a, and a third fewer were served.

**Cause.** A callee that found a standing queue in the slow lane ended its request, whose finished rounds were thrown away. It came back as the youngest, and gave way again.

**Fix.** The bound was meant for callees that an affinity brings to one executor. So a request's own callees are taken again, as they were in 424dc34a. Any callee is also taken once its job has computed for 100 ms.

**Tried first.** The second rule alone. On two busy cores with a debug build, two runs had no 504, but a third had two, as one without any fix did. A request could still lose at its first round many times.

**Runs.** With both rules, one run had no 504, and its slowest call took 27 s. A lone call took 6.8 s there, so six clients on two executors must wait about 20 s.
On the same cores 424dc34a's release build took 4.3 s alone, and 21 s at worst. The fix has not been timed in a release build. The hot callee's load still had no call wait over 0.7 s.

**Test.** `a_slow_callee_sends_back_neither_its_own_request_nor_a_call_that_has_done_much`.

**Cost.** A request's own slow callees are bounded only by its gateway's window, and by the limit on long requests.
