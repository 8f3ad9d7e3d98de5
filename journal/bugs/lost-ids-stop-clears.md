# Lost ids stop clears of sound keys

**Found by** an independent test of rotten disks.

**How it showed.** With a tenth of the ids lost, 17 of 56 sound keys gave 504 for a `clear`. 929ce747 saved them all.

**Cause.** A clear first reads its key's dates and holds, which lie under three other ids.

**Still open.** Without its dates a clear has no fence, so an expiry that is on its way could wipe what is written after it. To store them under the key's own id would change the disk format, and holds are shared by many keys.

**Test.** `known_issue_a_clear_waits_if_its_keys_dates_are_lost`.
