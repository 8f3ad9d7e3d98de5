# A call's memos shared its seed

**Found by** an independent test of the runtime.

**How it showed.** 20 runs of a memo each took a UUID from faker. All were the same, so 20 fields left one.

**Cause.** The call had an engine of its own, but each run of a memo began from that engine's top level.

**Fix.** If a memo has changed a seeded top level, the call is [tried](repeated-ids-overwrite-writes.md) with its memos apart, and with all in one draft. It is refused if the first gives fewer distinct ids or results.
An engine for each run was rejected: a few hundred loads would pass the limit on CPU time.

**Test.** `a_calls_memos_do_not_share_a_seeds_values`.

**Cost.** Two more runs of such a call, and a refusal where a generator is used in a memo.
