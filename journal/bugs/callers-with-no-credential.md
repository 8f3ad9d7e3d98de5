# One caller with no credential held up all others

**How it showed.** While one flooded an open function such as a sign-in, the others waited or got 429.

**The cause.** They shared one queue, in the order of arrival, and its 8 MiB.

**The fix.** Their addresses take turns in that queue, and each has 8 MiB. A flow for each address was rejected, as many addresses would then outweigh those who have signed in. Those who share an address still share a queue, and all share the memory for waits.

They still share idempotency keys. A copy of a key and its arguments is byte for byte a retry. Keys for each address would apply a retry twice after a phone has changed networks, which is worse.

**Tests.** `crates/gateway/tests/gateway/fairness.rs`.

**What it cost.** One system call for each connection.

**Found by** a reading of SECURITY.md.

**Why a copy gets the result.** Every attempt with a key must get the first outcome, body included, with or without a token. A client whose first answer was lost holds nothing but what it sent,
so no cookie or token can set it apart from one who has copied that. A second secret in the request would be copied with the first. Withholding the body from other addresses would fail the phone that has changed networks,
and not stop a neighbour behind the same one. So for these callers the key is the credential, which is why it must be a UUID. The client's have 74 random bits.
