# Nothing warned of a dead member of etcd

**How it showed.** In an independent test of replacing machines, `hence status` said nothing while one member was down, though the upgrade's steps rely on that.

**Cause.** It showed only what controllers had met with.

**Fix.** It asks every member, as `hence verify` does.

**Tests.** `status_warns_of_a_member_of_etcd_that_no_controller_has_missed`.

**Cost.** One read from each member, and a timeout if one hangs.
