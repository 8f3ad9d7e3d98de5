# A sender thread's queue had no bound

**Found by** a reading of `net/src/offload.rs`. It was not seen on real processes.

**Cause.** A link's backlog leaves out what its sender has yet to encode. Ledgers and relays hold back while their sender lags, but nothing made them, or any other role.

**Fix.** A link is cut if it is sent to while 524,288 commands wait, as one is whose own backlog is full. The bound is on their number: most payloads are shared, and to weigh them would undo the point of the thread.
To block was rejected, since the sender may be waiting for its machine.

**Test.** `a_link_is_cut_rather_than_queue…`.

**Cost.** One atomic load for each message.
