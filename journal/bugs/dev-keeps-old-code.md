# `hence dev` kept old code after a failed deploy

**How it showed.** In an independent test of the command, a save that the cluster could not take was never deployed.

**Cause.** The sources counted as deployed from the first try.

**Fix.** A deploy that fails for any reason but a refusal is tried again every second.

**Tests.** `dev_deploys_a_save_from_while_the_cluster_was_down`.

**Cost.** None.
