# The simulation's checker wanted a deleted value to be kept

**Found by** seed 6 of `--focus dates`, once changes for speed had moved its timing.

**How it showed.** A request deleted a register and gave it a later date, 0.3 ms before the old date. It was saved 9 ms after that date, and the checker said that a renewal had lost its value.

**Cause.** The checker excused a request that clears or puts its key, as that has no old value to keep. It forgot a register's delete, which also replaces the whole value. The register was empty afterwards either way.

**Fix.** The checker excuses that too, unless the request has read the key. A second reader asked for that condition, as such a request must run again if it is late. The product is unchanged.

**Test.** That seed.
