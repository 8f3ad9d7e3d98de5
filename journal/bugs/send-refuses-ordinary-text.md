# A send refused ordinary text

**Found by** an independent test of `ctx.send`.

**How it showed.** Half an emoji in a body, or an accent in a header, failed the mutation with a misleading error.

**The cause.** `serde_json` takes no lone surrogate, and `HeaderValue::from_str` only ASCII.

**The fix.** Half a character becomes U+FFFD. A header is sent as UTF-8.

**The cost.** None.

**Test.** `a_request_may_have_any_text_or_none_and_a_key_of_the_apps_own`.
