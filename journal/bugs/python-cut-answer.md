# Python took a cut answer for a whole one

**Found by** an independent test of the clients.

**How it showed.** A connection closed within a body, and a balance of 123456 was read as 123. A 422 that was cut became `http_422`, and was not tried again.

**The cause.** urllib3's `read1` checks `Content-Length` only if it is given a size. Python's parser also takes the end of a connection for the end of the headers.

**The fix.** The client reads with a size, and counts a response with no length and no body as cut.

**Tests.** "an answer that is cut at any byte is asked for again", for both clients.

**What it cost.** Nothing.
