# A name that was asked of CommonJS hid a real export

**How it showed.** An independent test wrote `old.b` of an `import * as old` of CommonJS that had no `b`. A module with an `export *` of
both that file and one with a real `b` then lacked it: it was `undefined` in its namespace, and an import by name failed the deploy.

**The cause.** A CommonJS file offers every name that anyone asks of it, since not all its exports can be seen. The language leaves out
a name that two `export *` both give.

**The fix** is rule 342. Where just one of the files is seen to have such a name, the bundler adds an export of it by name, which comes before
any `export *`. It costs nothing. The asked name is still among the keys of the CommonJS file's own namespace, as `undefined`.

**Test.** `rule_342_…`, in `bundler/tests/bundling.rs`.

An independent test attacked the fix on real processes.
