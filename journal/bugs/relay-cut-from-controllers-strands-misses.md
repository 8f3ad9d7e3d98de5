# A cache never learnt of a moved range, if its relay could not hear the controllers

**How it showed.** All three replicas of a range moved while one relay was cut off from the controllers alone. The machines that it fed failed every miss of that range until the cut healed.

**Cause.** A cache server heard of moved ranges only from its relay, and stays with one whose frontier moves.

**Fix.** After a read that no store answered, its next heartbeat asks the controllers for any newer map.

**Test.** `crates/sim/tests/read_path/ranges.rs`.

**Cost.** The first such read still fails, after 3 s. While a range has no store, the machines that read it are sent each new map. A cache server's heartbeat may now carry `Detail::AwaitsMap`.

**Found by** the independent reviews of b050f8b.
