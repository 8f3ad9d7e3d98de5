# A cold start that lost etcd half-way chose no map

**Found by** a reading of the controllers' votes.

**Cause.** Without etcd they vote for the map on their disks. Once they had promised a later ballot they could not, and the map with that ballot had to be written to etcd first.

**Fix.** If that write fails while no map is chosen, the map is put to the vote all the same. Each voter saves it, and etcd is mended later, as after a restore.

**What is left.** If the proposer dies too in that moment, the others wait for etcd.

**Test.** `a_cold_start_chooses_a_map_though_the_registry_stops…`.

**Cost.** None.

**Still open.** etcd then lacks that map. If the controllers all restart again before they have written it there, they take etcd for a restored one, and wait for every storage node, dead ones too.
Seed 43006923 showed that at fc4c01c6, and so does `known_issue_a_registry_that_missed_a_start_is_taken_for_a_restored_one`.
