# Draining the last machine for executors stopped apps from waking

**How it showed.** `hence storage drain` of a cluster's only serving node failed, as that may not be removed, but left it draining. Its executors lived on, and no app could be given a new one.
The same holds when the last node with executors is drained for its storage, or the others die during a drain.

**Cause.** Controllers never gave a slot to a draining agent.

**Fix.** A draining agent is used while no other is sound, as a draining store or relay is.

An independent check found that an app whose executors died on all the other machines still stayed there. Agents are now ranked for each app.

**Tests.** `draining_agents_run_executors_only_while_there_is_no_other`, `a_draining_agent_runs_an_app_that_fails_on_all_the_others`.

**Cost.** Nothing.
