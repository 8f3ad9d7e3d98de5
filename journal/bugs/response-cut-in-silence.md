# A response was cut or changed in silence

**Found by** an independent test of `ctx.send`.

**How it showed.** An app stored the first MiB of a list, and a Latin-1 name with its letters replaced, as true.

**The cause.** The body was truncated, and always read as UTF-8.

**The fix.** `encoding_rs` reads it in the charset that it names. `bodyError` says if it is too long, or no text.

**The cost.** None.

**Test.** `a_status_counts_once_and_its_body_is_the_receivers_text_or_says_why_not`.
