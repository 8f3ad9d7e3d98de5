# A test of the stack ran out of CPU time, and failed CI

**Found by** CI, on a machine that was slower than the one on which the test had always passed.

**How it showed.** `a_long_chain_of_bound_functions_runs_out_of_stack` failed, and printed only its input.

**The cause.** It makes half a million bound functions under a call's default limit of one second. On a busy machine here that took 0.77 s.

**The search for others.** A throwaway patch logged every run of JavaScript that had used over an eighth of its limit, with its test's name. In the tests of the runtime,
the bundler and the executor, nine that are not about time did so, with 0.15 to 0.77 s of their second.

Among the end-to-end tests, one put 2.6 million objects in 0.65 s. A few others took up to 0.3 s, and were left.

**The fix.** That test now imports its objects, and puts a text of the same size. The seven that took from 0.18 s up now have a minute. They assert what they did before. The other tests keep the default, since some rely on it to show that work is not quadratic.
