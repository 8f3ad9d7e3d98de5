# Python never finished a slow upload

**Found by** an independent test of the clients.

**How it showed.** 2 MB over 4 Mbit/s were broken off after 2 s in every attempt, until the call gave up.

**The cause.** A socket's timeout covers a whole `sendall`. urllib3 reports that timeout as a broken connection, so the client did not double its patience either.

**The fix.** The body is sent in parts of 16 KiB, and any error that a timeout caused counts as silence.

**Tests.** "an upload that is not read gets more patience".

**What it cost.** Nothing.
