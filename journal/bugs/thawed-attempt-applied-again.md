# A machine that thawed applied its calls a second time

**How it showed.** A serving machine was frozen for longer than a receipt's life. Its clients got their 200s elsewhere. When it
thawed it carried out the calls in its sockets, and those whose keys were no UUIDv7 were applied again. So were calls with no key that
HAProxy had given a UUIDv4. A 422 could be overturned in the same way.

**The cause.** Nothing bounded the age of an attempt whose key has no date.

**The fix** is rule 85.

- Such an attempt carries the cluster time at which its call came: its gateway's floor, less the time that the call may have waited
  before it was started. The leader refuses it once that is too long ago, unless it has the receipt. The client gets 504. That covers every
  socket and queue after the gateway, and a freeze at any point of a turn, since only the leader decides.
- A table with such receipts is held for that much longer than its life.
- No socket says how long its bytes have lain. An HTTP worker therefore notices when it has not run, and for 3 s afterwards dates all that it reads,
  on old and new connections, from before the pause. A pipelined request dates from when it was read, or held back.

**What would not have done.** Comparing the floor with the horizon alone, as for a gateway's own keys: a retry that comes in a receipt's last minute has a floor far above
the receipt's stamp, and needs only two minutes in a socket. Closing all connections after a pause: that fails queries and dated keys too.

**Tests.** `a_retry_that_came_within_the_life_is_not_applied_however_late_it_is_judged` (ledger), and
`a_call_that_lay_in_a_frozen_gateways_socket_does_not_outlive_its_receipt` (end to end).

**What it cost.** Nothing changes for UUIDv7 keys, except that tables read from disk are held longer too. For other keys:

- Receipts are held 7% longer by default, and take 8 more bytes. With a life of seconds it is up to 3 s and a quarter longer.
- A call gets 504 if it takes over 225 s to reach its ledger. If floors have stood still for that long, as when another ledger is down, its function runs twice. With a life under four times the
  request limit the bound is 1 s and a quarter of the life. After a longer pause than that, a gateway's fresh calls get 504 for 3 s.
- `IdempotencyKey::Client` has a new field. `Issued`, which is on disk, has a new variant, so a ledger's folder has a new format.

Speed was not measured.

**An independent check** froze gateways with 1,068 calls in their sockets: HTTP/1.1 and HTTP/2, with and without TLS and HTTP threads, pipelined, large and not yet accepted.
None was applied again. It found [a socket that was not counted](unread-stream-applied-again.md), and [a new refusal](still-floor-refuses-undated-keys.md).
The simulation's clients now use keys without dates while receipts expire, but its freezes are too short to need this rule: 700 seeds passed without it.

**A second check** applied a held-up call again by raising the life, or the request limit, just after its receipt had gone, since the delay that is allowed grew with them. A leader now allows
the full delay only to calls that came since it has known the present settings. An earlier call gets what any settings would have allowed: a sixteenth of the life, or of the time from the horizon to the call if that is less.
The tests are the two `a_retry_that_was_held_up_is_not_applied_because_…`.

By default that costs 13 s of the 225. With a life under eight minutes, a call that has waited through a failover for a sixteenth of it gets 504, and must be sent again.
To record the delay in the horizon would be exact, but changes a ledger's files. To leave the limit out of the delay would refuse calls that are within it.

**What is left.**

- Bytes that a partition keeps in a client's own socket, or a proxy's, reach the gateway as a new call. Nothing in them tells their age, so no fix is possible; the promise counts from
  when a call reaches a gateway's machine. After a receipt's life such a key counts as new, so this breaks no promise. A UUIDv7 key is safe there too.

**A third check** froze and killed members six times under 5,000 calls with undated keys, with a life of 10 s. None got 504, and each was applied once.

**Found by** the independent reviews of b050f8b.
