# Nothing showed that etcd had yet to be repaired

**How it showed.** An independent check emptied a zone's machines, two of which ran etcd, and started them again. `hence verify` passed five seconds later, so it
emptied two more machines. The first two members had not been let in yet, so three of five were lost, and the cluster needed a snapshot. A script that replaces
machines in turn could do the same.

**Cause.** The guarantees allow two lost machines "before repair has finished", but no command said whether etcd's repair had. Only the members' own logs did.

**Fix.** `hence verify` asks each member for a read while it compares the copies. If the silent ones are a minority and one waits on an empty disk,
it waits until all answer, and fails after 30 s. If one is down it passes with a warning, as a machine may be gone for good. It also only warns
if it begins in the second or so between the last member's being let in and its answering.

**Test.** `registry::verify_warns_of_a_member_of_etcd_that_is_down_and_waits_for_one_that_is_being_replaced`.

**Cost.** After two of etcd's disks are lost, `hence verify` returns up to some ten seconds later. While a member's machine drops packets, it takes
a second or two longer, by its time limits (not measured).

**An independent check** froze one, two and three of five members, and stopped all. `verify` passed each time within 2 s, with its warning. With one frozen and one emptied
it passed after 8 s, with the warning; once the first was thawed it waited 9 s for the repair.
