# The rehearsal of schemas corrupted the engine, and apps' data

**Found by** an independent test of the runtime.

**How it showed.** With zod schemas and a recursive helper in a CommonJS file, `hence deploy` died of SIGSEGV or spun, and so did executors. With Valibot, a schema that no call had used left one of the app's own lists sorted.

**Cause.** To [save each call a validator's first use](../isolating-calls.md), every schema validated `{}` before the last seal. The app's own functions were kept from running by swapping out their first opcode.
A collection meanwhile freed such a function, read its operands as instructions, and freed names that it did not hold. And a package's code can change whatever the app has handed it.

**Fix.** The rehearsal is gone. Holding off the collector would have ended the crash, but nothing can tell a validator's cache from an app's data.

**Test.** `no_schema_is_used_unless_the_app_uses_it`. The crash depended on the heap's layout, and has no test of its own: no code is left that alters bytecode.

**Cost.** Each call prepares the schemas that it uses, unless the top level has used them.
