# The client sent every waiting call to a gateway that had frozen

**How it showed.** One gateway of three was frozen, and a client made 700 calls at once. After 60 s all had failed. Also, a `signal` did not stop a call that was waiting its turn or pausing.

**Cause.** A session has 16 requests under way at most. A call chose its gateway before it joined that queue, so each sixteen in turn waited 2 s for the frozen one, and retries went to the back.

**Fix.** A call chooses when its turn comes, and a failure is noted before the next turn is given. Both waits end at the `signal`.

**Tests.** In `sdk/test`: "calls that have waited their turn keep off a gateway that has meanwhile failed", and "a signal stops a call that is waiting its turn, or pausing".

**Cost.** None.
