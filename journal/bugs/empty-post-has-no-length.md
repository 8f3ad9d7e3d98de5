# An empty POST had no length

**Found by** an independent test of `ctx.send`.

**How it showed.** Strict receivers answered 411.

**The cause.** `hyper` writes no `Content-Length` for an empty body.

**The fix.** `Outgoing::prepare` sets it for any body, and for POST, PUT and PATCH.

**The cost.** None.

**Test.** `a_request_may_have_any_text_or_none_and_a_key_of_the_apps_own`.
