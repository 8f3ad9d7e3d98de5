# The manual's port for a restore was one of the old cluster's

**Found by** an independent test of operators' commands.

**How it showed.** A restore with `--port 7800` failed beside a cluster on the default port that had two executors.

**The cause.** Executors take ports from 100 above a cluster's own, and nothing said so.

**The fix.** The manual names a port beyond those, and it and `hence up --help` say how many a cluster may use.

**Tests.** None in the repository. The outside case takes the port from the manual.

**What it cost.** Nothing.
