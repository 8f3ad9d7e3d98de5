# Expired large values stayed on stores that got no writes

**Found by** an independent test of the stores.

**How it showed.** Five values of 20 KB expired, and were still in all three stores' files after three times `--purge-after-s`.

**The cause.** Only the beginning of a sweep counted an expiry as a change. The search for garbage came first, and dropped the keys but not their bytes in a file of blobs. After that nothing showed that a sweep was due.

**The fix.** A store notes that a sweep is due before it takes any step that could drop an expired key.

**Tests.** `an_idle_store_erases_an_expired_value_that_shares_a_file_with_lasting_ones`.

**What it cost.** Nothing.
