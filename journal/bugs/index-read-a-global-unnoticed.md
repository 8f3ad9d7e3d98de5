# An index read a global that no deploy looked at

Found by a review of [the walk that tells whether an index has changed](../what-an-index-can-read.md).

**How it showed.** An index's function ran `zone.at["constr" + "uctor"]("return rate_" + zone)()`. A deploy changed that global and did not build the index, so its pages lacked older records.
An alias from the top level, such as `const run = eval`, did the same.

**Cause.** The walk counts all globals only if some code that it meets has a word for `Function`, `eval` or the global object. No reading of code can foresee a computed key.

| Option | Outcome |
|---|---|
| Count every global for every index | Sound, and refuses nothing. But a deploy that adds or upgrades zod, which keeps its registry in a global, would close all the app's indexes until they were built |
| Count them if the code has any computed key | Nearly all code has one |
| Note in the data that a run has compiled code | A put of the old code could be the first to do so, just after the deploy had looked |
| Put the walk's verdict in the manifest | An index that an earlier release deployed has none |
| **Watch the function as it runs** | Chosen |

**Fix.** All run-time compiling goes through one function of the engine. While an index's function runs, that looks through the frames since its start for code with such a word, by the walk's own test.
The walk has met all code that can run, so it has then counted every global. If there is none, the put or the build fails and says why, even if the function catches errors.

Two more ways to the global object came to light, and the walk now knows them: `super` in sloppy code, and a getter that a bare name runs.

**Tests.** `an_indexs_function_compiles_code_only_under_a_name…`, and two rows of `every_global_counts_for_code_that_can_get_the_global_object`.

**Cost.** Two stores for each run of the function. A deployed index that compiles under another name fails its puts until its code is changed.
