# Queries got 504 early when a zone was cut off

**Found by** an independent test of 134 gateways under faults.

**How it showed.** As a zone was cut off, four queries got 504 after 2.4 s of their 8 s.

**Cause.** A call with an affinity that has frozen two executors goes to no third. Any callee that was silent when its connection failed counted as one of those, even if the call had never reached it.
A connection is given up after 1.2 s, so two callees in the lost zone took just 2.4 s. That is by reading: the run was not repeated.

**Fix.** Only a callee and its hedge count. A hedge goes to an executor that has answered since the first fell silent, so if that one stops too, the call is the likely cause.
After any other loss the call goes on as a new one, and may be hedged. It still runs at its caller after three failures.

**Test.** `nor_are_those_that_were_lost_before_any_other_had_answered` (executor).

**Cost.** A call that does freeze executors can reach more than two, if one is killed before a hedge has been sent. That takes about 150 ms when others answer.

**What stays.** If a callee's machine is cut off, and its hedge's is cut off while that runs, the request still gets 504, which tells its client to retry.
