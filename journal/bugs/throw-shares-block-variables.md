# A block that a throw ended shared its variables with its next run

**How it showed.** In a loop, the callbacks made in a `try` block that was left by a throw saw the next turn's variables. Ada's count
was added to Bob's, with a 200.

**The cause.** QuickJS gives closures their own copy of a block's variables only where the block is left in the ordinary way. An
exception passes that by, as does a `return` that a `finally` overrules.

**The fix.** In `runtime/engine/edits.rs`: a block also does that when it is entered. That alone left the variable of a `catch` shared,
since an error was caught past the entry to its scope, so that entry is moved too.

**Test.** `a_block_that_a_throw_ends_has_its_own_variables`, in `runtime/tests/language.rs`.

**Cost.** One instruction for each captured variable of a block. Not measured.

**Found by** the independent reviews of b050f8b.
