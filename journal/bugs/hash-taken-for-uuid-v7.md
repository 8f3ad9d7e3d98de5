# A hash written as a GUID was taken for a UUIDv7

**How it showed.** An independent test used MD5 sums, written as GUIDs, for idempotency keys. About one in 16 got 400 `key_from_future`.

**The cause.** A key was dated if its version digit was 7, whatever its variant bits.

**The fix.** A key without a UUID's variant bits is undated if its date would be in 2100 or later. Such keys were always refused, so
no receipt changes its meaning. One with an earlier date is still dated: it may come from a careless generator, whose retries would
otherwise lose their 410 and be applied again.

**What is left.** One such hash in 64 is a UUIDv7 in every bit, and one in 1,500 has an earlier date. Both are still refused, with nothing
applied. The reference says to leave out the dashes.

**Test.** `a_hash_that_is_no_uuid_v7_is_not_from_the_future`, in `executor/src/claim.rs`.

An independent test attacked the fix on real processes.

**Why the rest cannot be told apart.** Such a hash is, bit for bit, the key of a client whose clock is far ahead. If it were taken as undated, that client's retry after an hour would be applied again, where a UUIDv7 is promised 410. A refusal applies nothing.
A later cut-off, such as the year 2262, was weighed too. It would take 97% of these hashes, but also the keys of a generator that writes microseconds, whose late retries would then apply twice. The 400 now names hashes as a cause.
