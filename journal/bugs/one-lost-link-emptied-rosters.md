# One lost link took an executor from other gateways

**Found by** an independent test of partitions. The machine of an app's only executor lost its link to a controller that did not lead. That controller's gateways gave `503 no_executor` until the link healed.

**Cause.** Each controller made rosters only from the agents that it heard itself. The leader still heard the agent, so it replaced nothing.

**Fix.** A controller that does not lead asks the others, once a second, for the roll of an agent that is silent only to it. Such a roll counts in rosters, and in no plan.

**Test.** `rosters_follow_an_agent_that_only_the_leader_hears`.

**Cost.** Two more messages between controllers. Meanwhile its gateways hear of that agent's changes up to 1.5 s late.
