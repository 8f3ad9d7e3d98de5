# Reruns kept an endless reader from its 422

**How it showed.** An independent check of [rule 162](cold-key-counted-many-times.md) ran endless loops over cold keys. One that read a key at a time got a 504, where it had got a 422 after 15 s.
Four that did not await their reads got 503 after 6 s, where they had got their 422 within 4, and so did any other call that was waiting for a miss in the slow lane.

**The causes.** Reruns were bounded only in number. And the slow lane took its cache server for frozen: a large read leaves a socket's worth between one long step and the next, and the probe was behind it.

**The fix.** A breach stands once a call's runs have used four times its limit of CPU time, or 5 s have passed. That replaces the count of runs that got no further. A run that is dropped for its misses is not also
run again alone. While something is unsent, a long step does not count towards the server's silence, and a server that takes some of it is alive. That was not enough, as a read of 350,000 keys took the server 80 ms to decode, and the kernel
held megabytes more. So what a dropped run missed is asked for 16,384 keys at a time.

**Tests.** `one_that_gets_further_in_each_run…`, `what_a_dropped_run_missed…` and `a_cache_server_is_not_given_up_on…`, in `executor/tests/executor/misses.rs`.

**Cost.** An endless reader still takes several times as long as before rule 162: 8 s in a debug build, against 0.7, and 11 s against 5 if it awaits batches of keys.
On a crowded executor, a call that needs several reruns may not get them.

**An independent check** ran four that await batches at once. Two or three ran into the request's 30 s, where all had got their 422 after 15 s before rule 55. The cause was not the reruns:
the first to run out was cut off, which evicted the others, and each began again with a new second of CPU time. Now a short step is let finish, and its call fails at the end of it (rule 165).
All four get their 422 after 15 s again (`a_call_that_runs_out_of_time_in_short_steps…`, in `runtime/tests/cut_off.rs`). A call can use 10 ms more before it fails.
Meanwhile another app's calls took 0.3 s at worst on a crowded host, and none failed.

One endless reader alone is as slow as above. That is the price of rule 162, as until its reruns are spent it looks like a large read that would fit if it hit. The three bounds do not reduce to one:
only the count ends reruns that take no time, only the CPU time spares the executor, and only the 5 s keeps slow reads within a request's time.
