# `storage recover` found nothing lost, with every store wiped

**Found by** an independent test of the operator's commands.

**How it showed.** It exited 0 with "No id is known to be lost" just after the stores had lost their folders, or had come upon damage.

**Cause.** It went by the stores' reports. One that is down or starting reports nothing, and damage is reported only after a second reading.

**Fix.** It ends only once some replica has read each range through. Otherwise it waits up to a minute for the stores to say what is lost, and then fails.

**Test.** `a_repair_does_not_end_while_no_store_has_opened_its_folder`.

**Cost.** It fails if all three stores of a range stay down.
