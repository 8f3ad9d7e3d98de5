# A byte order mark or gzip spoilt a response

**Found by** an independent test of `ctx.send`.

**How it showed.** The mutation's `JSON.parse` threw, though the request had had its effect.

**The cause.** The bytes were taken as they came.

**The fix.** A send asks for no compression, `flate2` undoes any gzip, and `encoding_rs` drops the mark. The limit counts decompressed bytes.
The first fix had `reqwest` offer and undo three encodings. An independent test of it got one row of ten, in silence, as that decoder ends at a gzip's first member.

**The cost.** None.

**Test.** `a_status_counts_once_and_its_body_is_the_receivers_text_or_says_why_not`.
