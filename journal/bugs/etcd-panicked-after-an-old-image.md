# A member of etcd on an old image panicked as it started

**Found by** an independent test of old images. A member restarted on one while cut off, was admitted at the healing, and died with "tocommit is out of range".

**Cause.** `hence etcd` has the leader changed first, but the old leader's heartbeats were still in its queue. Their term was the image's own, so they were believed.

**Fix.** Before etcd starts, the new leader's term is appended to the member's log, as etcd would do on hearing that leader. A torn end is cut off first, by etcd's own test for one (`a_log_with_a_torn_end_is_put_in_the_term…`).

**Not taken.** A wait for the queue to drain has no bound while the old leader is frozen or cut off.

**Test.** `an_old_image_ignores_heartbeats_that_its_old_leader_had_queued`.

**Cost.** Hence now writes one record of etcd's log format, which it only read before.
