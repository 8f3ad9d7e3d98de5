# What callees had written was not weighed

**How it showed.** A request of 8 KB had 1,000 callees each put a copy of 3 MB and then wait. The executor reached 3 GB, where a request may hold 1 GiB.

**The cause.** A call's writes were weighed without their values, as if all were shared with its caller.

**The fix.** Only those that it inherited from a caller on the same executor are left out.

**Test.** `what_waiting_callees_have_written_counts_towards_the_bound_on_memory`, in `executor/tests/executor/refusals.rs`. It also checks that shared values count once.

**The cost.** None is known.

**Found by** the independent reviews of b050f8b.
