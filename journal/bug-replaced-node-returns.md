# A replaced node came back

**How it showed.** A storage machine hung, was replaced under its name, and woke. Its ledgers then failed over up to 200 times a second for as long as both ran.
If the old machine booted instead, it took the name back, with the same result.

**The cause.** A node was only its id. Nothing told a process that the id had gone to another, and controllers took both processes' reports as one's.

**The fix** (rule 81). A node's `tenure` rises whenever its name goes to other addresses. A process knows the tenure that it joined with, and halts on a map with a later one.
Controllers answer its heartbeats with that map and nothing else. Its folder keeps the tenure in `tenure.json`, so it is refused when a supervisor starts it again.
A folder notes the addresses that it asks for first, so a crash while it moves does not lock it out.

**Tests.** `a_replaced_process_stops_is_not_heard_and_does_not_get_its_name_back`, and from end to end `a_name_follows_its_folder_to_any_address_but_never_back_to_a_replaced_one`.

**What it cost.** Nodes and heartbeats have one more field; an older map reads it as zero. A replaced machine stays out even if its replacement dies, until it is started
with `--take-over`. Letting it wait and take the name by itself was rejected: after a power failure it could shut out the machine with the newer data.

An independent check replaced a folder at its own address, and then started the old one at another. It took the name back, and locked the new one out.
A controller or storage node that starts in place on another folder now raises its tenure (rule 107), at the cost of a write to the registry. A controller waits
for that; storage goes on without it if etcd is down. The test is `a_folder_that_was_replaced_at_its_own_address_does_not_take_the_name_back_from_another`.
It also showed that with no controller up, a replaced controller waited without saying why. It is now refused at once.

**What is left.** That wait falls short of P58, by which nodes start while etcd is down, and it holds up the process's other roles too:
`known_issue_a_controller_that_has_lost_its_disk_does_not_start_while_etcd_is_down`. It was kept, as the alternative is a barrier that can be missed.
A second check found that nodes on their own folders do start then, with or without a `tenure.json`, and that the one which waits goes on once etcd is back.
