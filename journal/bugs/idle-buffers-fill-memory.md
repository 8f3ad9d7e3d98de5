# Strangers filled a gateway with buffers that it did not count

**How it showed.** A request of 4 MiB with no key, and one byte of the next, left 4 MiB in the gateway for as long as the connection lived. 400 connections held 1.6 GB.

**The cause.** The limit counted the bytes in use, and not the room that a buffer kept.

**The fix.** Every buffer counts by its capacity, responses too, and gives back what it no longer needs. Buffers grow by a quarter, so that little of the limit is room.

A bound alone would let strangers push users out. So workers now know the keys, and look at one as soon as a head has come. Connections that have shown none are closed first, for memory
and for descriptors, and what TLS and HTTP/2 may hold for them counts too. Nothing of a stranger's call is copied to the gateway's thread.

**Tests.** `a_byte_that_follows_a_large_request_does_not_keep_its_buffer` (end to end), and `strangers_who_fill_the_buffers_end_no_users_upload` (gateway).

**What it cost.** One more hash of the key for a connection's first call, and for a request that comes in pieces. A wrong key may get 503 at the moment that the map changes. Speed was not measured.

**An independent check** tried eight floods over HTTPS, on a gateway with three HTTP threads. Its node grew by 390 MB at most, logged nothing, and answered every call of a user.

**Found by** the independent reviews of b050f8b.
