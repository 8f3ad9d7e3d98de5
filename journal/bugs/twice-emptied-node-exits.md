# A node whose disk was emptied in two outages exited as replaced

**Found by** an independent soak, once, under repeated power cuts. Its logs were not kept, so this is a cause that gives the same exit, found by reading.

**How it showed.** A node started on an empty disk while the controllers were down, and on another while etcd was. When etcd returned, it exited with "another process has joined".

**Cause.** The first folder raised the name's tenure in etcd alone. The second ran under a lower one, from the controllers' map, which it had yet to record. A node joined again only if the very first map that it got had a later tenure.

**Fix.** It joins again if its last map had not borne its own tenure out, and the new one still has its addresses.

**Test.** `a_node_whose_disk_is_emptied_in_two_outages_does_not_exit_as_replaced`.

**Cost.** Of two clones at one address, the one that has not recorded its tenure now takes the name back, and the other stops.
