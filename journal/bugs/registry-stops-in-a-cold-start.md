# A cold start that lost etcd half-way chose no map

**Found by** a reading of the controllers' votes.

**Cause.** Without etcd they vote for the map on their disks. Once they had promised a later ballot they could not, and the map with that ballot had to be written to etcd first.

**Fix.** If that write fails while no map is chosen, the map is put to the vote all the same. Each voter saves it, and etcd is mended later, as after a restore.

**What is left.** If the proposer dies too in that moment, the others wait for etcd.

**Test.** `a_cold_start_chooses_a_map_though_the_registry_stops…`.

**Cost.** None.

**What that left.** etcd then lacked that map. If the controllers all restarted again before they had written it there, they took etcd for a restored one, and waited for every storage node, dead ones too. Seed 43006923 showed that at fc4c01c6.

**Fix.** A registry whose map differs from the newest only by later cold starts no longer counts as a sign of a restore. It is still overwritten.

**Why it is safe.** The sign only adds a wait, for the case that the controllers' disks have gone back too. If they and the registry all lack some change, the same images with that one write in the registry show no sign either, and the usual witnesses decide both cases.

**Test.** `a_registry_that_missed_a_start_is_not_taken_for_a_restored_one`.
