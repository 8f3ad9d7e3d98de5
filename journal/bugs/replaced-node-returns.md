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
A controller or storage node that starts in place on another folder now raises its tenure (rule 107), at the cost of a write to the registry. If etcd is down it goes on
without that. The test is `a_folder_that_was_replaced_at_its_own_address_does_not_take_the_name_back_from_another`.
It also showed that with no controller up, a replaced controller waited without saying why. It is now refused at once.

At first a controller waited for that write, and so did its process's other roles, though P58 says that nodes start while etcd is down. It no longer needs to: an old folder
that comes to another address now counts only once [that is safe for barriers](replaced-controller-misses-barrier.md) (rule 151). The test is
`a_controller_that_has_lost_its_disk_starts_while_etcd_is_down`.

**Why a replaced folder is not simply let back in.** Its start looks the same whether an operator wants it back or a supervisor has restarted it. If it took the name, the replacement would
stop, be restarted, and take it again, and each turn would discard a copy of every range. If it waited for the replacement to fall silent, it would discard the newer copy whenever that
was merely late or cut off, which turns a fault that heals into a lost disk. Refusing loses nothing: the cluster is as it was before the old machine booted.

A folder that was replaced while etcd was down could take the name back at any later time. Its replacement now runs under the next tenure, and writes that to etcd within about
a second of its return, or at its next start (rule 155). Any later claimant's tenure is above the map's version, and so still stops it. The test is
`a_folder_that_was_replaced_while_etcd_was_down_is_refused_once_etcd_has_been_told`. It costs that write, and `inode` in `tenure.json` is null until then.
A replacement at another path waits for etcd, and had noted its addresses meanwhile, so it passed for the folder that the map knew and raised nothing. A folder now notes only
addresses that the map lacks (`a_folder_that_was_replaced_by_one_at_another_path_while_etcd_was_down_is_refused`).

**Still open.** The old folder wins if it reaches etcd before its replacement does
(`known_issue_a_folder_that_was_replaced_while_etcd_was_down_takes_its_name_back_if_etcd_is_not_told`). That is as if one disk had rolled back, and the newer folder is refused but unharmed.
Until that write, the registry is the same as if the old folder had never been replaced. Waiting for etcd closes it, but nodes are to start without it.
It also wins if the map has not changed at all since it last took the name, as no tenure is then free below the next claimant's.

**Found by** the independent reviews of b050f8b.
