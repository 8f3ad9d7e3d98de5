# A slow send ended with its own 409

**Found by** an independent test of `ctx.send`.

**How it showed.** A charge took 13 s. Its second try got the 409 that means "in progress", and the app marked a paid order unpaid.

**The cause.** Every 409 was final.

**The fix.** A 409 is tried again if an earlier try may be under way. The step's number counts the claims, so a gateway that died counts too. Only 408 and 429 show that a try was not begun: proxies answer 503 and 504 when they time out.

**The cost.** A real conflict after such a try reaches the app only with the tenth response.

**Test.** `a_409_is_final_only_if_no_earlier_try_can_be_in_progress`.
