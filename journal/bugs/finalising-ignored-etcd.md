# Finalising did not know which release runs `hence etcd`

**Found by** a reading of the upgrade's design.

**How it showed.** If a machine that has only a member of etcd was left out of an upgrade, `hence upgrade finalise` succeeded. Its old program could then no longer talk to the other members' after a full restart.

**The cause.** Members are not in the map, and a running one is only etcd, which cannot be asked what started it.

**The fix.** etcd lists each member under the name that it was last started with. `hence etcd` now ends that name with its build's level, and finalising refuses while a name of its making has an earlier one, or none.
A member that Hence does not run has a name of another form, and does not count.

**The test.** `a_member_of_etcd_must_have_been_started_by_the_new_release…`.

**The cost.** Each `hence etcd` must be restarted before finalising, as the manual's steps do anyway. `etcdctl member list` shows longer names.
