# `hence verify` passed with controllers down

**How it showed.** In an independent test of the promises it passed while controllers were down, so a restart by zones could go on to stop their majority.

**Cause.** It waited only for controllers that were running.

**Fix.** It fails without a majority, and warns of fewer. Failing for one would keep it from ever passing after the loss of a machine, so a restart by zones now gives `--all-up`.

**Tests.** `verify_tells_whether_another_zone_may_be_stopped`.

**Cost.** One more option.

The plain command is about copies, and scripts wait on it for a repair after two of five machines are lost. So it goes on passing with a minority down.
