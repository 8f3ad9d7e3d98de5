# A new app showed a deleted app's log

**Found by** an independent test of the operator's commands.

**How it showed.** `hence logs` showed a customer's details that a deleted app of the same name had printed.

**Cause.** Agents and gateways kept lines by the app's name.

**Fix.** They keep them by namespace, and the command asks for the namespace in its own map, so a node that has not heard of the deletion has nothing to give. Agents drop a deleted app's lines when they hear. A first try went by the agent's map alone, and lost a successor's first lines if its executor started before that map came.

**Test.** `a_successor_has_none_of_a_deleted_apps_log`.

**Cost.** None.
