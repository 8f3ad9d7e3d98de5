# Outages that stay, and why

Each of these takes several faults, loses nothing, and says what it waits for. Each was studied for a fix. None was built, so the verdicts are reasoning.

| Outage | Options | Why it stays |
|---|---|---|
| Reads are refused if most controllers restart while a ledger has no leader | Grant at the frontier that the backups give | A leader does not wait for its backups to hear of a closed time. The old controllers may have cleared a barrier above that frontier, and a read would then miss it |
| | Save each cleared time on the controllers' disks | It puts a sync into every barrier, and a disk may be an old image |
| One id with no good copy keeps every ledger from trimming | Trim all the same | The ledgers have the only copy of that id's later writes, which a mended disk needs |
| | Have stores keep those records in a file of their own | It is sound, but a new stored format that copies, moves, imports and erasure must all know of |
| A folder that was replaced while etcd was down can take its name back | Have controllers write the replacement's tenure | They race with the old folder when etcd returns. Only waiting for etcd closes the gap, and nodes are to start without it |
| A ledger waits if its last change of members is on no copy of the map | Rebuild the map's epoch from a member's disk | With etcd and most controllers' disks gone, nothing shows that this epoch is the latest. A wrong guess forks the log |
| A forgotten cold start can stop the cluster | Let controllers refuse its map from one another too | Once a controller has taken it, two maps of one era each lack the other's start, and neither shows which was chosen. Saving the era first [would do](runs/seeds-after-the-speed-work.md), at a round of disk writes in every start |
| A token is refused after 1,024 full restarts | Accept a token whose start is forgotten | It looks just like one from a lost history |
