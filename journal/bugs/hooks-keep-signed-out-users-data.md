# The hooks kept a user's data when `token` threw

**Found by** a reading of the hooks, and then shown by the test below.

**How it showed.** Many libraries throw when they are asked for a token after a sign-out. The page then went on showing the last user's results, beside an error.

**The cause.** The hooks took that error for an outage, through which they keep their data. Only a token that is returned tells them of a new user.

**The fix.** `no_token` drops the results.

**Tests.** "the last user's results go if asking for the token fails", in `sdk/test/live.test.mjs`.

**What it cost.** A page whose `token` throws while it is offline shows no data until that ends.
