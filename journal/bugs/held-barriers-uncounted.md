# Barriers that waited to be cleared held memory without a bound

**Found by** reading each of the gateway's queues, after [uploads had stalled one](uploads-stall-a-gateway.md).

**How it showed.** It was not seen on real processes. While no barrier is cleared, each keeps its arguments and its result for up to 30 s.

**Cause.** A request left its app's 256 MiB as soon as its executor had answered.

**Fix.** It counts until its client is answered.

**Test.** `barriers_that_wait_to_be_cleared…`.

**Cost.** An app whose barriers fill that memory gets 429 for its other calls too.
