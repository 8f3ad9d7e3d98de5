# The TypeScript client took a slow upload for a silent gateway

**Found by** an independent reading of the client.

**How it showed.** A body that took longer than `patienceMs` to leave was sent again from its start, until the patience had doubled enough: five times in all for an upload of 20 s.

**The cause.** `fetch` does not say how an upload is getting on.

**The fix.** After one silence, each attempt also allows its body the time that it would take at 64 kbit/s, up to the 30 s for which a gateway waits. The first attempt does not, so a frozen gateway is left as quickly as before.

A streamed body would show progress, but few browsers can send one. A second request, to ask whether the gateway is still there, would wait behind the upload, and says nothing of a connection that has died.

**Test.** `a large body that was too slow to arrive is sent only once more`, in `sdk/test/client.test.mjs`.

**Cost.** The first `patienceMs` of a slow upload are still wasted. A large call that meets a second frozen gateway waits longer for it.
