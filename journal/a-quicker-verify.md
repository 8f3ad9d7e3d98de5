# A quicker verify, and a quicker restart

**The problem.** A whole run of `hence-check` [missed its 10 s for convergence twice](runs/promises-eighth-check.md#the-failures).

**After a restart of everything.** The guess was that nodes waited for etcd's members to be admitted. They did not. With the registry down, each asked the controllers for the map, twice, for 2 s each time.
The controllers had bound their ports and were in the same wait. A node with its own copy of the map now gives them 300 ms.

| Seconds from a restart until `hence verify` passes, three times each | |
|---|---|
| 282b1eab | 2.3, 0.8, 2.3 |
| 2da118bd | 5.2, 4.9, 4.9 |
| With the shorter wait | 1.3, 1.2, 1.2 |

That is an empty cluster of five members of etcd, five controllers, six storage nodes and a gateway, on six cores.

**A try that must fail** read every disk to its end, so the one that could pass began seconds late. It now ends half a second after its first problem. The gain was not measured, as it needs the ledgers of a long run.

**Not done: skipping files that were read lately.** A try that passes still reads every byte of the ledgers. Without that it could pass a file that had rotted since, just as an operator stops another machine on its word.
