# Sound JWTs were refused

**How it showed.** Users got 401 with a fifth key that had no `kid`, with padded keys, and with `alg: Ed25519`. An issuer with a private authority could not be followed. The shipped HAProxy refused a JWT of 15.5 KB.

**The cause.** Only four keys were tried. `jsonwebtoken` knows neither padding nor that name. The fetch trusted compiled-in roots. HAProxy's buffer was 16 KiB.

**The fix.** Every key that fits is tried, and padding is trimmed. The verifier reads the header and claims itself, and leaves keys and signatures to the library. The fetch uses the machine's roots. HAProxy's buffer is 36 KiB.

**Tests.** `crates/jwt/tests/tokens`, `end_to_end/users/rotation.rs` and `end_to_end/balancer.rs`.

**What it cost.** A forged token with no `kid` costs a check for each key, and HAProxy's buffers take over twice the memory.

**Found by** an independent test.
