# A changed index counted as built

**How it showed.** An independent test changed a limit that lay in a `WeakMap`, in a file that is required at a call, or in a method on `String.prototype`. The deploy built nothing, and pages lacked older records.

**Cause.** The walk that defines an index saw only properties and closures.

**Fix.** It also takes a weak collection's entries for the keys that it has reached, boxed values, the code of modules that the function could run, and whatever the app has added to built-in objects under a name that the code mentions. An index that reaches none of those keeps its hash. Mixing in the whole bundle was the other choice, but would build such an index in every deploy.

**Test.** `an_index_is_built_again_wherever_its_constant_hides…` in `crates/hence/tests/end_to_end/index_builds.rs`.

**Cost.** About 7 ms in a deploy, and in each start of an engine whose top level has used chance. Such an index is built once more by its next deploy.

**A second independent test** found more hiding places, which the walk now takes: setters, computed names of globals, read-only additions, properties of built-in functions, symbols of one description, and -0.
It also found that executors of 424dc34a refused the puts of an index with the new hash, if its top level used chance. So a deploy gives the old hash until the upgrade is finalised.

**A third test** found nine more forms, such as `super` in a method that is taken off its object, a global under a symbol, and whether an object is frozen.
So that second walk was replaced by [one that fails closed](../what-an-index-can-read.md). Its tests are in `crates/bundler/tests/indexes.rs`.
