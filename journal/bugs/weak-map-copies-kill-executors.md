# Copies of a `WeakMap` killed executors

**Found by** an independent test of the runtime.

**How it showed.** One query of 3,000 cold memos that each wrote to a top-level `WeakMap` ended executor after executor.

**Cause.** Each copy added a record to each key's list of weak references, and freeing one walked those lists, where nothing polls.

**Fix.** A sealed key is never freed, so it gets no such record.

**Test.** `many_waiting_memos_may_each_copy_a_weak_map`.

**Cost.** None.
