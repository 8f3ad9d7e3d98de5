# `hence dev` said that live code was not deployed

**Found by** an independent test that built a marketplace.

**How it showed.** After a save whose index could not be built, it printed `Not deployed`, deployed again every second, and so undid a rollback.

**The cause.** It took every error but a refusal for a cluster that had not got the code.

**The fix.** An error that comes after the edit has a type of its own. It is reported as such, and the build is left to the controllers.

**The test.** `dev_says_that_code_whose_index_is_not_built_is_deployed_and_leaves_a_rollback_alone`.

**The cost.** None.
