# Two tests of the CPU limit failed on a busy core

**How it showed.** `reads_that_are_tried_again_stop_once_the_time_is_up` and `a_native_stops_asking_the_host_once_its_time_is_up`
failed whenever other processes wanted their core: the call made all its 5,000 reads, and was not stopped.

**The cause** was in the tests. Their host spent a millisecond on each read by asking for its thread's CPU time in a loop.
That system call lets the kernel switch threads between two of its ticks, so the thread was hardly ever running at a tick,
which is the only moment at which the meter's timer fires.

**The fix.** The host spins on the monotonic clock, which needs no system call. The limits and assertions are unchanged. A read now
takes at most a millisecond of CPU time and not at least one, so "fewer than 500 reads" is no easier to meet.

**Could a function do the same?** Not by that call, which no JavaScript reaches: `Date.now()` does not enter the kernel, and the
context has no `performance`. A function cannot sleep or yield within a step, and between steps the request's deadline bounds it.

**Cost.** None.

**Found by** the independent reviews of b050f8b.
