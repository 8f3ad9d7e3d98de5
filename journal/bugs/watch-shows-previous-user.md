# A watch gave the previous user's results

**How it showed.** Ada signed out and Bob signed in. For up to 55 s the page's watch still gave Ada's new messages.

**The cause.** Users were compared only between the attempts of one request.

**The fix.** The client asks `token` again when an outcome arrives, and withholds it from anyone else. Whenever it sees another user, it asks the watches again.

**Tests.** `sdk/test/watch.test.mjs`, and `console/test/client.test.mjs` in Chromium.

**What it cost.** One more call of `token` for each outcome. An idle client learns of a new user only when its wait ends.

**Found by** an independent test.

**An independent test of the fix** saw a mutation's result reach the next user, as it was held for the watches after the user had been checked. The check now comes last.
