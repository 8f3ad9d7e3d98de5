# A longer input for a part that had ended spoiled its import

**How it showed.** One part of an import had been sent. A command for the same part was then given those lines and more. It failed, as it
should, but the stores could never prepare, and only `--abort` helped.

**Cause.** The command compared the two ends only once it had read its own, and had sent every batch by then.

**Fix.** It fails at the first batch past the end that the map records.

**Test.** `a_longer_input_for_a_part_that_has_ended_does_not_spoil_the_import`.

**Cost.** None. Two commands that send different lines for one part at the same time can still both fail, and then need `--abort`.
