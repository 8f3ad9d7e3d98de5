# A node took a used id from a restored registry, and never served

**Found by** a reading of what a restore of etcd leaves.

**How it showed.** A gateway was removed, and etcd was restored from before that. A node of the same name started before the controllers, and took the old id. Once the newest map was back it ran on, but no map listed it.

**Cause.** Only controllers checked their entry against later maps. Other nodes checked only their tenure.

**Fix.** A node whose first map from the controllers shows that its id has been removed joins again. A storage node on its old folder does not, as it may be the witness of a lost history. It is the node that was removed, and joins at its next start.

**Tests.** `so_does_one_that_finds_its_name_there_though_that_has_been_removed_since`. A new controller can also be given another's id, as it writes to the registry itself. That mended itself already:
`a_node_that_joins_a_restored_registry_under_a_used_id…`.

**Cost.** None.
