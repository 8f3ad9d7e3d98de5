# A merge could get a 422 only while its feeds were not cached

**How it showed.** By reading. A merge needs only the newest entry of a feed that does not make the cut. If that feed's newest `limit` entries came to over 32 MiB,
the call got "too large" with a cold cache, and its answer with one that held the newest entry.

**Cause.** To save a trip, a feed that is missed is fetched as deep as it could be needed, and a refusal of that was taken for the function's fault.

**Fix.** After such a refusal the job asks once more, for only what it is sure to need.

**Test.** `a_merge_fails_only_for_what_it_needs_of_a_feed_that_is_too_large` (executor).

**Cost.** A read of a feed that really is too large is refused by the stores twice before it gets its 422.
