# A scratch buffer was billed for each memo

**Found by** an independent test of the runtime.

**How it showed.** bson's `serialize({ a: 1 })` and then 300 memos was a 422 for CPU time.

**Cause.** The two versions of its 17 MiB buffer changed places twice for each turn of each memo.

**Fix.** Of a large buffer, only the range that differs is exchanged. The buffer comes back guarded, so it is compared again only after another write, or if a built-in that may have passed its barrier is on the stack. Exchanging pointers was rejected, as built-ins hold them across callbacks.

**Test.** `a_write_to_a_large_buffer_is_not_paid_for_at_each_memo`, with `writes_to_a_large_buffer_between_and_around_memos_stay_the_calls_own` for isolation.

**Cost.** None. A call still pays a comparison for each memo if it writes between them, or gets them in a built-in's callback.
