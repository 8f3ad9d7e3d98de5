# A chain of iterators killed executors

**How it showed.** A function added one iterator `filter` for each word of its argument. 100,000 words overran the executor's stack,
and the gateway took the request on to the next executor.

**The cause.** QuickJS calls a built-in `next` directly, with no check of the stack.

**The fix.** `runtime/engine/faults.c` checks it there, so the call gets a 422. About twenty other kinds of long chain were tried, of
which three killed the process too: `instanceof` and `Reflect.construct` with bound functions, which now check the stack, and symbols
that are each other's values in a `WeakMap`, of which all past the sixteenth are now left until the engine is freed.

**Test.** The three `a_long_chain_of_...`, in `runtime/tests/language.rs`.

**Cost.** Not measured. No format or message changed.

**Found by** the independent reviews of b050f8b.
