# A forgery that forged nothing

**Found by** unused seeds: 9100349 failed on b301a441 with "it goes on from a history that the cluster does not have". The fault was the simulation's, and not the backup's.

**Cause.** The check forges a backup of another history, by moving one ledger's last entry either back a microsecond or to the window's end. In that seed the entry was at the window's end already. So the backup was honest, and rightly went on.

**Fix.** Such an entry is now moved back. Every seed draws the same faults as before, and each now has a real forgery. It costs nothing.

**Test.** On b301a441, that seed fails without this change and passes with it.
