# The client took anyone's 200 for success

**How it showed.** An independent review read that the client in `sdk/` took any 200 with a JSON body for a call's result. From a captive portal or a proxy, that told of a write which was never made.
With `giveUpAfterMs: Infinity`, its patience also doubled with each 504 until it overflowed the timer, after about 21 of them.

**The fix.** A gateway's 200 always has `Hence-Session`. One without counts as no answer, and the call is retried under its key. A timer is at most 2^31 - 1 ms.

**The tests** are the last two in `sdk/test/client.test.mjs`.

**The cost.** Behind a proxy that strips or hides that header, every call now fails as `"unknown"`. Before, such a client lost its session in silence.
