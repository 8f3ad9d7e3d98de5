# Lost ids stop clears of sound keys

**Found by** an independent test of rotten disks.

**How it showed.** With a tenth of the ids lost, 17 of 56 sound keys gave 504 for a `clear`. 929ce747 saved them all.

**Cause.** A clear first reads its key's dates and holds, which lie under three other ids.

**The fix.** A date is now [part of its value](../expiry-in-values.md), so a clear reads nothing.
