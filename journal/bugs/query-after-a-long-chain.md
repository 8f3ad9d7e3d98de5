# After a call on a busy guard, a session could not read while another ledger was down

**Found by** a review of the queues for guards.

**How it showed.** With one of two ledgers frozen, 100 sessions each called one guard of the other at once, and then read a cached key. Fifteen were answered, and 85 timed out.

**Cause.** Such a call's token names its whole chain, of up to 250 records. A query kept the newest 16, and traded the rest for a higher snapshot, which the frozen ledger kept from existing.

**Fix.** A query trades none that its token can hold. It waits four ticks for the frontier to pass the older ones, as it usually does, and then fetches them from their ledger. All 100 were then answered within 81 ms.

**Test.** `a_query_after_a_long_chain…`.

**Cost.** While the frontier lags, such a query takes 40 ms longer, and reads through up to 250 records.
