# A cold start took nodes for machines

**How it showed.** An independent reading of the code found it. It was reproduced in the controllers' own tests only.

**Cause.** A cold start goes on once three storage nodes have answered, as one of three is on no old image. But two machines may have more than two nodes.

**Fix.** It counts machines, and so does its count of controllers.

**Tests.** `three_storage_nodes_on_two_machines_are_no_witnesses`.

**Cost.** Such a start waits for a third machine.
