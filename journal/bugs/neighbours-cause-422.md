# A call was billed for its neighbours

**How it showed.** A mutation that never held 2 MB got a saved 422 for using 128 MiB, but only beside other calls.

**The cause.** A call's bill is the heap's growth in its own steps, so garbage that was collected in another call's step stayed on it. Likewise a
collection walks every call's objects, and its time is billed to whoever set it off.

**The fix** (rule 67). No call is billed for more than the heap holds, which is enough unless others hold much. A call whose garbage another may have
collected, or that has itself collected among others' objects, has a bill that is in doubt. If it breaks that limit it begins again in an engine of
its own, and only what happens there is an outcome. The bound on all of a request's calls leaves out what the bills come to beyond the heap.

We first ran again every call that broke a limit and had not been alone. That doubles the cost of each endless loop, whose bill is in no doubt.

**Tests.** `runtime/tests/neighbours.rs`.

**The cost.** A call that does break a limit on a busy executor may run twice, and loads an engine. Not measured.

**Also.** A large value that was read from the cache was billed to nobody, and a fetched copy to its call. [They are now treated alike](cold-key-counted-many-times.md).

**An independent check** ran the first example on a busy machine, where it took 0.85 to 0.95 s of its 1 s of CPU even alone, as it had before the fix. Beside other calls 2 or 3 runs of 5 went over.
Most of that time was in `repeat`, which the engine did a character at a time, and now does at once. That gives this example room, and no more: CPU time varies with the state of the processor's
caches, so a call that is close to its limit may still fall on either side.

**Found by** the independent reviews of b050f8b.
