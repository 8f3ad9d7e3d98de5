# A cold start that lost etcd half-way chose no map

**Found by** a reading of the controllers' votes.

**Cause.** Without etcd they vote for the map on their disks. Once they had promised a later ballot they could not, and the map with that ballot had to be written to etcd first.

**Fix.** If that write fails while no map is chosen, the map is put to the vote all the same. Each voter saves it, and etcd is mended later, as after a restore.

**What is left.** If the proposer dies too in that moment, the others wait for etcd.

**Test.** `a_cold_start_chooses_a_map_though_the_registry_stops…`.

**Cost.** None.
