# An `import()` never settled if a module beneath it had awaited

**How it showed.** An independent test imported a module in a function. It used one that had been loaded already, and that imported a third with a top-level `await`.
Every call got a 422, "waits on nothing, for ever". So did 25 of 1,500 random graphs of modules.

**The cause.** QuickJS left the middle module marked as waiting after it had run, and later importers waited for it.

**The fix** clears the mark, as the language's specification does.

**The test** is `a_module_may_be_imported_after_one_of_its_imports_has_awaited`.

**The cost.** None.

An independent test attacked the fix on real processes.
