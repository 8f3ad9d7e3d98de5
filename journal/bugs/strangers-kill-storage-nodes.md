# Silent connections ended storage nodes

**How it showed.** Someone with no certificate opened connections to a node's port, until its ledger could not open a file and the node
ended. Each failed handshake also wrote a line to the log.

**Cause.** A port took any number of callers, and gave each 30 s to greet.

**Fix** (`net/src/strangers.rs`). A port holds only so many callers that have not greeted: a thirty-second of the limit on files, from 16 to
1,024. The oldest from the host with the most makes room, so a flood from one host ends no other's handshake. A caller's timer goes with
it. Only 8 to 128 of them are read in a turn, so a burst of handshakes cannot stall a ledger, and meanwhile further callers wait in the kernel's
queue. Warnings that anyone can cause are logged once in 10 s, with a count.

Refusing new callers at the limit would have let the same flood keep members out.

**Tests.** `strangers::strangers_use_up_neither_a_nodes_files_nor_its_log`, and in `net`, `a_flood_from_one_host_displaces_only_its_own` and
`strangers_handshakes_take_only_a_part_of_each_turn`.

**Cost.** If more members than that dial one port at once, some must dial again. Not measured. A flood of handshakes can still use what time the
role's thread has to spare.

**An independent check** flooded every port from the members' own address, with silence and half handshakes, under a limit of 1,024 files. Storage nodes that were
killed meanwhile were whole again within a second.

**Found by** the independent reviews of b050f8b.
