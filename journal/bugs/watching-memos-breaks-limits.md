# Watching what memos reach saved a 422 for calls that had worked

**How it showed.** An independent check of [rule 160](memo-leaks-module-variable.md) found three forms.

- With a memo that used zod 4, 10,000 lookups took over a second, against 0.01 s before, and got a 422.
- Once other calls had changed the state 256 times, or with a table of 60,000 values, memos were plain calls. A recursion that they make linear got a 422.
- A call that had put 600,000 values into an array that a memo reached was billed for a copy of it, which was then thrown away.

**The cause.** The platform's own work, and its choice to give that up, counted against the call's limits.

**The fix** (rule 164). The time that is sampled in a comparison is not billed, though it counts towards the slice. So that an endless loop of lookups still ends, a call's memos are plain calls
after three times its limit. A call that breaks a limit after its engine had stopped watching runs again in one of its own, as by rule 67, where there is no bound on values or changes. A list stops at the bound.

To compare only after a write would be better, but needs a barrier in each of the engine's writing instructions and built-ins, and one that is missed is a leak.

**Tests.** The three whose names begin `a_call_` in `runtime/tests/memos.rs`.

**Cost.** An endless loop of lookups may take 4 s, if memos reach much. Where an engine does not watch, a call that uses memos and breaks a limit runs twice.

100,000 lookups with zod 4 now take 3.4 s in a debug build, and are answered.

**What is left.** Past about 20,000 lookups with zod 4, a call pays for its memos' runs, even of an argument that it has asked for before. The README lists this with [cold memos](cold-key-counted-many-times.md).
