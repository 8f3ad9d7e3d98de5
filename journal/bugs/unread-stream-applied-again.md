# A call on an HTTP/2 connection that was not read was applied again

**How it showed.** A client took no responses, so its gateway stopped reading its connection. Its next calls lay in the socket, and it sent them again elsewhere.
When it read on, after their receipts had gone, all 40 were applied a second time. It needs keys that are no UUIDv7, and a life shorter than the stall, which is
cut off after 30 s without progress.

**The cause.** [Rule 85](thawed-attempt-applied-again.md) counted the pauses of a worker and of an HTTP/1.1 connection, but not those of an HTTP/2 connection.

**The fix.** Such a connection notes its own stalls, as a worker does its pauses. What it reads just after one dates from before it.

**Test.** `a_call_that_lay_unread_while_its_client_took_no_responses_is_as_old_as_that` (gateway).

**What it cost.** For 3 s after a stall of over 1.5 s, a connection's new calls count as that old too. Speed was not measured.
