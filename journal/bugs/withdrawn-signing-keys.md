# A withdrawn signing key came back, or never went

**How it showed.** A fetch that took 3 s installed a key after `hence auth` had removed it. While the URL then failed, that key was trusted without end.

**The cause.** A fetch applied if the settings were equal to those that it began with, and the command had left them equal. Nothing counted how long a URL had failed.

**The fix.** The settings have a revision, which every command and every change renews. Controllers add elapsed time to a count in the map while they fail, any success clears it, and at a day the keys are dropped. A date in the map was rejected, as a wrong clock would then sign everybody out.

**Tests.** `end_to_end/users/rotation.rs`.

**What it cost.** An issuer that is unreadable for a day stops its app's users. Until then a key that it withdraws meanwhile still works, unless an operator runs `hence auth`.

**Found by** an independent test.

**Why the day stays.** An issuer that is down and has withdrawn a key sends the same bytes as one that is down and has not. So a cluster either trusts that key or signs out every user at each outage,
and apps are promised that their keys outlast one. Any set that can be read, even an empty one, takes effect within a turn. `known_issue_a_key_that_is_withdrawn_in_an_outage_is_trusted` shows it.

**Since then** the day has become ten minutes. The choice above was a false one: an outage need sign nobody out if the answer is 503 and not 401. The price is that an issuer's outage of over ten minutes stops its app's users. Stored settings are left as they are, since a day that was chosen cannot be told from the default.
