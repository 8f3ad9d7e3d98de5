# `hence status` asked for a new machine when a link was cut

**How it showed.** In [the third check](../runs/promises-third-check.md), with one machine cut off from those of the gateways, `hence status` said to "join a machine with an agent", though every gateway served.

**Cause.** The leading controller was on that machine and heard no agent, so it could place no executor. It gave the same advice as when the agents that there are have no room.

**Fix.** If the map has agents that it does not hear, it names them, and says to start them or mend the network. It cannot tell a dead machine from a cut.

**Test.** `a_controller_that_hears_no_agent_names_them_before_it_asks_for_a_new_machine`.

**Cost.** None.
