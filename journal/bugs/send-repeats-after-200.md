# A send was repeated after its 200

**Found by** an independent test of `ctx.send`.

**How it showed.** A 200 whose body was slow, or ended abruptly, was sent up to ten times.

**The cause.** An error in reading the body discarded the status.

**The fix.** The status stands, with what came of the body and `bodyError: "broken_off"`.

**The cost.** None.

**Test.** `a_status_counts_once_and_its_body_is_the_receivers_text_or_says_why_not`.
