# A deploy stopped guarded calls for as long as a harmless fault lasted

**Found by** an independent test of deploys.

**How it showed.** In an app that computes a guard, every guarded call got 504 after a deploy, while one ledger node had no link to the leading controller, or most controllers' disks were full.

**Cause.** Ledgers waited for a second map ([rule 671](changed-guard-admits-two.md)), which only the leading controller writes, once it has heard every member and saved the first.

**Fix.** Each controller works out the same time, and tells it in its pulses. A ledger takes it from any.

**Test.** `guarded_calls_go_on_after_a_deploy_though_one_controller_does_not_hear_a_ledgers_node`.

**Cost.** A pulse has a new field.
