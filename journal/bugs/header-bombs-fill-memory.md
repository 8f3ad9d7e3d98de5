# HTTP/2 headers took 64 times their size, uncounted

**How it showed.** 22 MB of requests with no key, each naming one compressed header 980 times, took 1.5 GB and held calls up for over a second.
An independent review of b050f8b found it.

**The cause.** Streams were taken only once a whole read had been parsed. Until then their decoded headers lay in the `h2` crate, on all connections side by side.

**The fix.** Streams are taken after every time slice, and the gateway itself counts those that are opened and reset at once. The crate does not say what else it holds, so a connection that has shown
no key counts as 64 times what it has sent, up to 4 MiB. That alone was not enough: 3,000 connections that each opened 1,000 streams held a call up for 5 s, and cost the gateway its
lease. So such connections now take turns at 1 ms of each of their worker's turns.

**Tests.** `headers_that_expand_are_counted_as_they_are_decoded` (end to end), and `many_strangers_floods_share_a_small_part_of_each_turn` (gateway).

**What it cost.** HTTP/2 connections that have sent much and never a key may be closed while memory is in fact free. During a flood a user's new HTTP/2 connection waits among them until its first request has been read.

**An independent check** tried eight floods over HTTPS, on a gateway with three HTTP threads. Its node grew by 390 MB at most, logged nothing, and answered every call of a user.

**A second independent check** found that this closed users' connections with no flood at all. Of 300 new ones that each sent a call of 100 KB with a good key, 171 got no answer: each counted as 4 MiB while its first read waited for a turn.
Bytes now count 64 times only once the crate has taken them, and by then a user's key has been seen (`connections_are_not_closed_for_what_has_yet_to_be_decoded`).
Three such bursts on a local cluster lost 216, 135 and 153 calls before that change, and none after.

An independent test attacked that last fix on real processes.

**Visitors still pushed each other out,** until [that memory was measured](visitors-push-each-other-out.md). One that has sent 64 KB counts as 4 MiB for as long as it stays. A tighter bound was worked out, and not built: the compression table's 128 entries may each keep a buffer alive,
so a connection that lasts would still count as 2 MiB. Closing idle ones first does not help those that watch. It needs the crate to say what it holds, or an allocator that counts for each connection.
