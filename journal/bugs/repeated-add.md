# One record that repeats an op hung every replica

**How it showed.** A mutation that added one member to a set 300,000 times got its 200. All three stores then stopped answering for
minutes, and again after a restart.

**Cause.** To count a set, a store worked out each change's member from all its earlier changes that the writer had not seen, and a
record has not seen itself. That is quadratic. Two more products had the same shape: each op went through all of a member's inserts or
a key's versions even if it covered none, in stores, relays, caches and executors alike; and a read of versions went through all
the changes for each stored version.

**Fix.** A key's memo keeps what the count has made of each member with more than four changes, and reads go on from there. An op finds
by binary search whether it covers anything. Reads and folds of versions share one pass.

**Tests.** The three `a_record_that_…_over_and_over_…` in `store/src/tests/reads.rs`. None ended within 90 s before.

**Cost.** A copy of each such member's stamps in the memo. Speed was not measured.

**An independent check** tried eleven other mutations of 150,000 to 300,000 ops on real processes (adds and removes in turn, distinct members,
fields, versions, feeds, one id many times in a fan-out, `onlySeen`). None held up other reads for a second.

**Another check found two more, in cache servers.** To apply a change, a cache copied an element once for each op that named it, so 200,000 puts to a field of 900 KB stopped the server for all apps, for 10 s (now 0.2 s).
And since elements are [kept packed](large-map-rewritten-each-tick.md), each op on a member unpacked and packed all its inserts, which undid the binary search. An element is now copied once, and
`Value::apply_all` unpacks a member once for all its ops. `a_large_element_is_not_copied_for_each_op_of_a_change` fails without either. A change's ops on a set are now sorted first; not measured.
A later check compared such changes with a plain model, and found no difference. That test, `a_change_keeps_the_order_of_each_members_inserts_and_removes`, fails if the sort is not stable.

**Found by** the independent reviews of b050f8b.
