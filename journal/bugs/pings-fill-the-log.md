# A stranger filled the log with pings

**How it showed.** One HTTP/2 connection with no key answered pings that were never sent. The log grew by 290 MB in 5 s.

**The cause.** The `h2` crate warns of each, and nodes printed every crate's warnings.

**The fix.** Nodes print nothing of that crate's, since a stranger chooses what it says and how often.

**Tests.** `answers_to_pings_that_were_never_sent_are_not_logged` (end to end).

**What it cost.** Nothing.

**An independent check** tried eight floods over HTTPS, on a gateway with three HTTP threads. Its node grew by 390 MB at most, logged nothing, and answered every call of a user.
