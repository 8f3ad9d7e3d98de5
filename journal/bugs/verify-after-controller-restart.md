# `verify` called a running store down

**How it showed.** Just after a controller had restarted, about one `hence verify` in forty failed on a whole cluster. That also failed
`readers_see_all_or_none_through_crashes_and_a_lost_disk` now and then.

**The cause.** A controller reported every role that it had yet to hear as down, and commands took its word if no other answered within 50 ms.
The same held just after it woke from a pause.

**The fix.** A status says that it is provisional until the controller has heard every role and the frontier, or has listened for as long as
makes a role count as down. Every command that asks for the status prefers one that is not, and otherwise asks again.

**Tests.** `a_status_that_calls_a_running_role_down_is_provisional` and `a_command_asks_again_while_the_status_is_provisional`.

**What it cost.** `Status` has one more field. If only a controller that has just started answers, and a node is really down, a command waits up to four heartbeats.

An independent check restarted everything, and an import that began then failed half a second after the controllers were back. It had asked them once, waited for etcd, and not asked again,
as the registry listed the same ones. Now it does (`a_command_asks_the_controllers_again_after_it_has_waited_for_the_registry`). If all are frozen, a command takes 2 s longer to fail.

**Found by** the independent reviews of b050f8b.
