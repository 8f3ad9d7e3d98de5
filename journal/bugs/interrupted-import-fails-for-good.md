# An import that was cut off failed for good

**How it showed.** A function did `await import("./table")`, whose top level took over 20 ms. The first call succeeded in the slow lane.
Every later one on that executor got 422 `InternalError: interrupted`, which was saved under its key.

**The cause.** QuickJS keeps the error of a module that failed, and the interruption was that error. The engine went on serving.

**The fix and its cost** are those of [the call that spoiled the next](interrupted-call-corrupts-next.md): the engine is retired.

**Test.** `an_import_that_was_cut_off_is_tried_again`, in `runtime/tests/cut_off.rs`.

**Found by** the independent reviews of b050f8b.
