# `*/7` in a `cron` ran on either day field

**Found by** an independent comparison with crontab(5): `0 4 1-7 * */7` ran ten times a month, and not once.

**Cause.** To croner, only a bare `*` leaves a day field unrestricted.

**Fix.** It is told to require both fields if either begins with `*`.

**Test.** `a_day_field_that_begins_with_a_star_must_match_along_with_the_other`.

**Cost.** Such patterns run less often than they did.
