# One broken agent kept an app from waking

**How it showed.** One machine could not start processes. An idle app's only slot went to it and stayed there, so every call got 503 beside two sound machines.

**The cause.** A slot stayed with its agent for as long as that sent rolls.

**The fix.** A roll says whether the agent is failing: 17 starts in a row have failed, or one has hung for 20 s. It then gets no slots, unless no other agent is sound. What it still runs serves until a successor does.
After 30 s it is given another try.

**Test.** `an_agent_that_cannot_start_executors_gives_up_its_slots_until_it_can`.

**What it cost.** A roll has one more field.
