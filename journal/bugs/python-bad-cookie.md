# One bad cookie held a Python worker for a minute, or locked its user out

**Found by** an independent test of the clients.

**How it showed.** A session from a cookie with a line break was retried until `give_up_after`. And after a restore, the guide's recipe failed every page of a returning user.

**The cause.** The client took the `ValueError` for a header that cannot be sent to mean that the gateway was down. The recipe saved the session only after a call that succeeded, so the browser kept the refused token.

**The fix.** Both clients send `?` for each character of a token that no header can hold. The gateway refuses that as any bad token, and the session drops it. To throw at once would have left the cookie in place for good. The recipe saves the session in a `finally`.

**Tests.** "a token that no header can hold ends its session as any bad token does".

**What it cost.** Nothing.
