# The client gave up dating its keys for a clock that was seconds out

**How it showed.** By reading. With a receipt's life under 30 s, a key from a clock 10 s slow, or one that had waited as long to be sent, gets 410. The client then left the
date out of all later keys, so a retry that outlasted its receipt would be applied again and not refused.

**Cause.** It took any refusal within 30 s of the cluster's date for a refusal of that very date.

**Fix.** That is now 3 s. Otherwise it corrects its clock, and goes on with dated keys.

**Test.** "a key that was only seconds too old is followed by dated ones" (client).

**Cost.** After the cluster's clocks have been set back, a client whose own is some seconds out has two calls refused, and not one.
