# A call that had waited for a lease was served with a revoked key

**How it showed.** A key was revoked while a gateway was cut off. Calls that came just before the cut healed got 200, and ran the old code.

**The cause.** They were checked when they came, and not again when they started. A lease could also return before the map.

**The fix.** Rule 86. A call waits as it came, and is checked when it starts. A grant names the last version of the map that changed apps or settings, and does not end a lapse until the
gateway has that. A lease that has not lapsed is renewed regardless, or every deploy would stop a fleet while its map was handed round.

**Tests.** `a_call_that_has_waited_for_a_lease_is_judged_by_the_new_map_even_if_that_comes_last`.

**What it cost.** `Grant` has a new field. A gateway that has missed a deploy serves again one renewal later than it did.

**Found by** the independent reviews of b050f8b.
