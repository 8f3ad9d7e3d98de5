# A caller can see a callee's writes before its promise settles

**How it showed.** An independent tester had 30 callees each add a member to a set. In each `.then`, the caller compared the set's size with how many had returned.
With an `affinity`, all of 20 requests saw up to 10 callees' writes early. So did 19 or 20 of 20 with local callees beside one whose read was too large, which is new with rule 351. With neither, none did.

**The cause.** A callee's writes are merged when it ends, and its promise is settled at its caller's next step. Several callees can end between two turns, and they are then settled in reverse order.

**It is not fixed, and has no test.** Nothing is lost, and those callees have ended without throwing. But what the caller reads depends on where they ran, which a strict reading of P19 rules out.
Await all the callees before reading what they write. A fix would merge the writes as the promise is settled, with care for guards' turns. It was not tried.
