# An empty idempotency key passed for none

**How it showed.** A mutation with an empty `Idempotency-Key` was applied once for each retry, by HAProxy or by the TypeScript client.

**The cause.** The gateway took an empty header for an absent one and made a key of its own, while those who retried took it for a key.

**The fix.** An empty or blank key gets 400. The client and `hence call` refuse to send one. The keys that HAProxy and `hence call` make are now UUIDv7s.
`hence call` stops retrying a key that it was given after half a receipt's life, and the client counts the time for which its device slept.

**Tests.** `an_empty_idempotency_key_is_refused` (gateway), "an empty key is never sent" (client), and `end_to_end/balancer.rs`, with a real HAProxy.

**What it cost.** A query with an empty key gets 400 too. A balancer whose clock is over half an hour out has its keys refused.

**Found by** the independent reviews of b050f8b.
