# An idle watch ran its slow query without end

**Found by** an independent test of the client.

**How it showed.** With no writes, a watched query of 2.4 s was run 12 times in 30 s.

**Cause.** A wait begins with a run, and each request began with a timeout of 2 s. So the attempt that could wait got 504, and its retry, which had longer, was told not to wait.

**Fix.** A wait allows twice as long as the last answer took that did not wait.

**Test.** `a wait allows its queries as long as they last took, and no longer once they are quick`.

**Cost.** After a slow answer, a client takes that much longer to notice that the gateway at which it waits has frozen.
