# A Python process hung after a fork

**How it showed.** Eight threads called through one client while the main thread forked workers. One child in 168 never returned from its first call, whatever `give_up_after` was. Over HTTPS, 2 of 31 hung within OpenSSL.

**The cause.** A child has only the thread that forked, and keeps each lock as it was. Another thread held the session's lock, or one of OpenSSL's while it loaded certificates for a new connection.
Reading the code showed a third: at its exit, a child empties the pools that it inherited, under their locks.

**The fix.** A child gets a new lock for sessions, and a session takes its new token before it drops the old ones, so a fork in between loses none. OpenSSL's and the resolver's locks cannot be renewed, so a fork waits until no thread is making a connection.
Emptying a pool takes no lock. One SSL context for all connections was considered, but handshakes take OpenSSL's locks too. Afterwards none of 1,243 children hung over HTTP, and none of 430 over HTTPS.
A thread that reads or writes on an open TLS connection does not hold up a fork, and no hang was seen from one.

**Tests.** `a child does not inherit a session's lock…` and `a fork waits until…` in `sdk/conformance/scripted.test.mjs`.

**What it cost.** A fork waits for the connections that are being made, which is the call's patience if a gateway is silent. `subprocess` does not wait.

**Found by** an independent test of the clients.
