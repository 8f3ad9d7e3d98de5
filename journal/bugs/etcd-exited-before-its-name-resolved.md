# `hence etcd` exited if its name did not resolve yet

**Found by** [a run of the chart's commands](../runs/every-promise-before-the-release.md#found).

**How it showed.** With names published 10 s late, each control pod restarted twice.

**The cause.** The name was resolved once.

**The fix.** The command waits for up to two minutes until its name gives an address that it can listen on, and says so at once.

**The test.** `a_member_of_etcd_waits_for_its_name_to_be_published`.

**The cost.** A name that is wrong in `hence init` too fails after two minutes.
