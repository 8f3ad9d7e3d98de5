# One failed send kept others out of the log

**How it showed.** Eight sends got eight different errors within a second, and the log lacked some. A send with no callee leaves no other trace.

**Cause.** A gateway logged one trouble a second, over all apps and origins. A test had been made to order its requests round that.

**Fix.** Each distinct trouble is logged once a second, up to 20 for an app. The older test sends its requests together again.

**Test.** `each_trouble_of_a_burst_is_logged`.

**Cost.** Up to 20 lines a second for each app at a gateway.

**Found by** an independent reading of the tests' history.
