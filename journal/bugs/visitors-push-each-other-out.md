# Visitors had each other's HTTP/2 connections closed

**Found by** an independent test of the fix for [header bombs](header-bombs-fill-memory.md).

**How it showed.** Once about 64 connections with no credential had each sent 64 KB, a gateway began to close them, though its memory was free.

**The cause.** The `h2` crate does not say what it holds, so such a connection counted as 64 times what it had ever sent, up to 4 MiB. No much tighter bound holds, as each of 128 small headers may keep a buffer alive.

**The fix.** The memory is measured. The allocator gives each thread's bytes in use, and a connection is charged with what its own steps add to that. The count comes from the thread cache's room, so the allocator's fast path does no more work.

**Tests.** `visitors_connections_are_not_closed_for_what_they_no_longer_hold` replaces the expected failure, and `buffers_that_small_headers_keep_alive_are_counted` tries the other side. Both need the real allocator, so they are end-to-end tests.

**What it cost.** One addition for each allocation that reaches mimalloc, and a sum of 49 numbers about six times for each request over HTTP/2. Neither was timed.
