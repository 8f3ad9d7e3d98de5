# A sound disk was taken for a copy

**Ended** by [asking an operator](../disks-without-guessing.md), which deleted the signs of a copy that are described here.

**Found by** an independent test of five machines, at fc4c01c6.

**How it showed.** All machines were killed. One of a ledger's members came back with no usable disk, one on an old copy, and one on its own disk. The ledger said that it had only copies left, and waited for `hence ledger recover`. It should have gone on unaided.
The third machine's folder had really been [a copy](old-last-copy.md) 18 s earlier, and had run since.

**Cause.** Not traced. A node notes a copy for each ledger, until it enters an epoch of that ledger as a member, and it writes that change in the background. So a node that is killed just as it becomes a member would keep the note.
To sync that write would narrow the gap. That has not been tried.

**Test.** None. Six more runs with the same faults did not repeat it. They shared one disk, and all six missed another limit in the same 20 s.
