# A call that was cut off spoiled the next one's answer

**How it showed.** An app had `const TAG = /#(\w+)/g` and the usual `exec` loop. One user's long post ran past the 20 ms slice and was
begun again in the slow lane. The next user's `#hello and #world` was then saved with no tags, with a 200.

**The cause.** A call is cut off at any instruction, with no `finally` run, and its engine went on serving. So whatever was half done
stayed: here `lastIndex`, elsewhere a table built on first use, or a buffer with the last user's data.

**The fix** is rule 55.

- An engine in which a step broke the limit on CPU time, memory or the slice, or ran out of stack (caught or not), is retired.
  A memo that ran out of stack is not kept either.
  If the top level then fails to run again, calls are refused with a 503. They used to go on in the old engine.
- The calls that were waiting in it are evicted. The executor drops their writes and callees, and begins them again on the same thread.
  A caller would be evicted for ever by its own callee, so an evicted call begins in an engine that it shares only with calls evicted as
  often, and the fourth time in one of its own. Such engines count towards the executor's bound on memory, but never towards a 422.
- Work that is dropped while it waits (a cancellation, a deadline, an error beside it) never runs its `finally` either. It stopped at an
  `await`, where the other calls could see its state anyway, so those go on. No new call begins in that engine, unless every object and
  variable that the top level made still holds what it did (`engine/state.c`). Without that comparison each cancellation would cost a load, and
  an overloaded executor would do little else.

**Tests.** `runtime/tests/cut_off.rs` and `executor/tests/executor/evictions.rs`. In `runtime/tests/limits.rs` a bystander that is evicted is
now started again, and must give its answer; before, it could also end as `OverSlice`.

**Cost.** Each cut-off costs a run of the top level, a second one if calls were waiting, and those calls' work so far. Decoded values are
made again. An app that changes its modules' state pays a load after a cancellation too. Each engine keeps a list of what its top
level made. None of this was measured. No format or message changed.

**An independent check** ran 921 mutations on two executors, each with four guarded callees at two depths, some remote, beside
calls that ran out of stack (caught or not) or over their slice, and 534 that timed out. Every result and counter was exact. It found only that
the runtime kept a count for an evicted call that went on in the slow lane, which is now dropped.

**Found by** the independent reviews of b050f8b.
