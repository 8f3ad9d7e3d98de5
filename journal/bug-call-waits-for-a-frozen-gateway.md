# `hence call` spent all its time on one frozen gateway

**How it showed.** A serving node was frozen up to a second before the command. It failed after 30 s, with an unknown outcome, beside a gateway that served.

**Cause.** One try could take as long as all the tries together.

**Fix.** While there is another gateway, the first two tries that go unanswered are ended after 5 s each. Later ones have 30 s, as before.

**Test.** `the_command_line_leaves_a_silent_gateway_for_another`.

**Cost.** A call that takes over 5 s is sent again with its key, so a slow query can take up to 10 s longer.
