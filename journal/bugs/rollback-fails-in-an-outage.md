# A rollback failed while a ledger was down, though it took effect

**How it showed.** An independent check killed all storage nodes and restarted the controller. A rollback of an app with a feed then hung, where it used to succeed at once.
After 30 s the command says to try again, and that goes back a second deploy.

**Cause.** Rule 78 had it wait for the ledgers to note the keeps. A controller that has restarted or skipped a version does not know that they did so long ago.

**Fix.** Earlier code can keep more than the map says only if a loss of that feed has been allowed. No other rollback waits. An edit that does wait now says that its code is live.

**Test.** `rule_78_a_rollback_waits_for_the_ledgers_only_if_it_may_raise_a_keep`.

**Cost.** A rollback's success no longer shows that the ledgers have noted the keeps of deploys that failed before it. No format changed.
A deploy still fails in such an outage, even if it changes no `keep`, though it takes effect and is safe to repeat.
Nothing in the map tells it from the retry of one that raised a `keep`, of which the ledgers never heard.
That breaks no promise: no request fails for it, the message says that the code is live, and the reference says to run it again. Code that raises a `keep` [no longer goes live](restored-registry-destroys-feed.md) then.
