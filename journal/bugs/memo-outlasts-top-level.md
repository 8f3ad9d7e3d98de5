# A memo gave a value from an earlier run of the top level

**How it showed.** With `const salt = Math.random()` at the top level, a memo of `salt` differed from `salt` in the same request, once some call had been cut off.

**The cause.** Results outlast an engine, and [every engine began in epoch 0](memo-leaks-module-variable.md), as if each run of the top level left the same.

**The fix.** An engine whose top level read the clock or drew a random number begins in a random epoch.

**Test.** `a_result_does_not_outlast_a_top_level…`, in `runtime/tests/memos.rs`.

**Cost.** Such an app, or one with a package that does so as it loads, loses its results whenever an engine is replaced. So a call of its whose memos take over a second gains nothing from a rerun. Not measured.
To give every engine the same random numbers would keep the results, but ids that are made of a random prefix and a count would repeat.

**An independent check** tried seven other ways for a top level to read the clock or draw a number, also after an `await` and in an `import()`. It held.
