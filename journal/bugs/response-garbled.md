# A byte order mark or gzip spoilt a response

**Found by** an independent test of `ctx.send`.

**How it showed.** The mutation's `JSON.parse` threw, though the request had had its effect.

**The cause.** The bytes were taken as they came.

**The fix.** `reqwest` decompresses, and `encoding_rs` drops the mark. The limit counts decompressed bytes. The backup's client shares those features, and turns them off.

**The cost.** Three decompressors in the program.

**Test.** `a_status_counts_once_and_its_body_is_the_receivers_text_or_says_why_not`.
