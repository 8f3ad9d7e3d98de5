# `hence call` spent all its time on one frozen gateway

**How it showed.** A serving node was frozen up to a second before the command. It failed after 30 s, with an unknown outcome, beside a gateway that served.

**Cause.** One try could take as long as all the tries together.

**Fix.** After 5 s of silence the call is sent to another gateway too, with the same key, and the first answer counts. Up to three are under way, each for 30 s.

The first fix ended the silent try instead. An independent check found that a call which took over 5 s then failed if the next gateway was frozen, though its own would have answered.

**Tests.** `the_command_line_leaves_a_silent_gateway_for_another`, `the_command_line_takes_a_late_answer_though_the_next_gateway_is_silent`.

**Cost.** A call that takes over 5 s may run two or three times at once. A mutation is applied once.
