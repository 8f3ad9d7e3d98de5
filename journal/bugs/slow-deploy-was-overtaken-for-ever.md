# A slow deploy was overtaken until it gave up

**Found by** a reading of the rule that a late edit never undoes a later one.

**How it showed.** A deploy whose code takes long to send failed with `outcome unknown` while quicker deploys of the same app kept coming.

**The cause.** An overtaken edit was dropped, and its command began again with the whole code, so each try was as easy to overtake as the last.

**The fix.** The controller holds the edit, with its code. The command confirms it with one short message that names a later version of the map. A command that runs out of time while its edit is held says that nothing was changed.
On real processes, a command with 6 MB of code was stopped for 40 ms in every 42, beside two loops of small deploys. It failed three times of three before, after 34 s each. It now succeeded three times, in 3 to 4 s.

**The test.** `an_overtaken_deploy_goes_on_only_once_its_command_has_confirmed_it_after_the_last_change`.

**The cost.** One more message at level 2. A controller keeps an overtaken edit for up to 8 s. It is a fair chance and not a queue, so constant deploys can still delay any one of them.
