# `hence verify` passed with controllers down

**How it showed.** In an independent test of the promises it passed while controllers were down, so a restart by zones could go on to stop their majority.

**Cause.** It waited only for controllers that were running.

**Fix.** It fails without a majority, and warns of fewer. Failing for one would keep it from ever passing after the loss of a machine, so a restart by zones now gives `--all-up`.

**Tests.** `verify_tells_whether_another_zone_may_be_stopped`.

**Cost.** One more option.

The plain command is about copies, and scripts wait on it for a repair after two of five machines are lost. So it goes on passing with a minority down.
A controller that has not come back from a restart looks the same as one whose machine is lost, so no default serves both. A script that goes on regardless stops calls until the zone is back, and loses nothing.
One that waited for a repair in vain would never end.
