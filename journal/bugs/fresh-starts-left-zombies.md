# A serving node gained zombies at each restart of all storage

**How it showed.** Its old executors stayed in the table of processes for good.

**Cause.** The node replaces its own program then, and stays their parent. The new program did not know of them.

**Fix.** A node waits for the children that it has at its start.

**Test.** `a_serving_node_that_starts_afresh_leaves_no_zombies`.

**Cost.** None.

**Found by** an independent test of the ledgers.
