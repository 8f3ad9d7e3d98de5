# One machine with four addresses outvoted three others on the date

**Found by** an independent test of clocks and pauses.

**How it showed.** A machine ran four storage nodes, each at its own address, under one `--machine`. Its clock stepped 25 s ahead, cluster time followed, and a key with 20 s to live was gone.

**Cause.** Votes on the date went by IP address and zone, and not by the map's machines.

**Fix.** They go by `--machine`, or else by the address that stands for a node's machine. Only on loopback does each zone stand for a machine.

**Test.** `a_machine_with_many_addresses_has_one_vote_on_the_date`.

**Cost.** None.
