# A restore brought a revoked key back

**Who found it.** An independent test of the backup.

**How it showed.** A key leaked, did damage and was revoked. After a restore to before the damage, it wrote again.

**The cause.** Keys came from that date's map alone.

**The fix.** An app keeps only the keys that it also has in the last saved map that has the app, and the command names the others. If that map cannot be read, the app keeps none, and the data is restored all the same.

**The test.** `a_key_stays_revoked_in_a_restore_of_an_earlier_date`.

**The cost.** A client whose key was replaced after that date needs a new one.
