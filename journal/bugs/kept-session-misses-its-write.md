# The recipe for `onlySeen` made a client miss its own write

**How it showed.** An independent test followed the reference, and gave a remove `{ session: new Session(kept) }`. The client's next read missed that remove up to 39 times in 50.

**The cause.** The answer's token goes only to the session that the call was given, as it must for a server that passes each user's own. The recipe threw that session away.

**The fix** is in the recipe, which now joins it back. With that the test's script missed none of 50.

**The test** is the client's `a write with a kept token is seen by the client's next call…`, which runs the reference's own line.

**The cost.** None.

An independent review read the fix and checked its test, but did not attack it on real processes.
