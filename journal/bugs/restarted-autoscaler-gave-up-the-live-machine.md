# A restarted autoscaler gave up the live machine

**Found by** an independent test of operators' commands.

**How it showed.** With `--min 1` the machine died and was replaced. `hence autoscale` was restarted while the dead one was still listed, and a minute later gave up the live one.

**The cause.** A machine that it found was taken to be on its way, even if it was down, and so counted as present.

**The fix.** A listed machine has joined, and counts only while it is up.

**Tests.** `after_a_restart_a_dead_machine_does_not_stand_in_for_its_replacement`.

**What it cost.** Nothing.
