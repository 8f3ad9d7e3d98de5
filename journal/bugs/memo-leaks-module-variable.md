# A memo gave one user another's result, by way of a module's variable

**How it showed.** A memo read who was asking from a module's `let`. After a plain `hence deploy`, Bob was given Ada's secret.

**The cause.** A result is kept by its argument and the keys that it read. Only `hence dev` checked that it depended on nothing else.

**The fix.** Rule 57: a deploy refuses a memo that can reach a variable which one of the app's functions assigns, and names both. The
search (`runtime/engine/closures.c`) follows the closures and objects that the top level has really left, so imports, aliases, methods
and wrappers hide nothing. Packages' own assignments are left out, since nearly all are tables built on first use, which an app cannot
change.

**An independent check** got past it by handing an `import * as` to a helper, spreading it, or indexing it. A memo that does anything
with one but read properties by name now reaches all of it.

**Test.** `a_memo_that_uses_a_variable_which_a_function_assigns_is_refused`, in `bundler/tests/bundling.rs`.

**Cost.** Some harmless apps are refused: one whose memo uses a `let` that is filled on first use, or an object of which another method
uses such a variable. Code that is already deployed is not checked.

## Objects, and packages' variables

A memo that read `state.viewer` still gave the first user's result to the next. No search of the code can tell which objects will change, so this is
now checked as calls run (rule 160, `runtime/engine/reach.c`). An engine lists the contents of all that its memos can reach, by the collector's own
edges and the globals that their code names. It compares them at each lookup and before each turn of a run. A difference begins a new epoch, and
results are named by their epoch. A package that fills a cache thus costs one more run, and then its memos are kept again.

| Not chosen | |
|---|---|
| Freeze what memos reach, or refuse it | Packages with caches, such as zod, would fail |
| Run memos in an engine of their own | They would silently see the top level's state, and not what running them here would give |
| A write barrier | The engine writes to objects in dozens of places, and each miss would be a leak |

**Tests.** `a_result_is_good_only_while_all_that_memos_can_reach_is_the_same` and the next two, in `runtime/tests/memos.rs`, and
`a_memo_follows_the_state_of_other_modules_and_of_packages`, in `bundler/tests/bundling.rs`.

**Cost.** Murmurline's warm `timeline` went from 13.5 to 14.1 µs of CPU, and its `thread` from 5.3 to 6.5. In a debug build each `get`, each 32 arguments of a `getMany`
and each turn of a run take 20 µs more if memos reach zod 3 or marked, and 150 µs with zod 4. [That is not billed](watching-memos-breaks-limits.md). All kept their results after four runs at most.
State that is too large to compare, that keeps changing, or that cannot be
compared turns an engine's memos into plain calls.

**A second check** ran 12,000 random calls with the C under AddressSanitizer. Their memos reached proxies, getters, cycles, resized and detached buffers, weak maps, promises and generators, amid
collections. It also refused each of the first 200 allocations of a listing. There was no report, and no stale result.

## Built-ins, and `eval`

A memo that read `[].who` still gave the first user's result after a call had set `Array.prototype.who`, as did one that read a global through `eval`.
Code reaches built-ins without naming them, and code that is compiled in a run was never searched.

**The fix** (rule 250). There are over 500 built-in objects, too many to compare at each lookup, so they have a write barrier after all (`runtime/engine/built_ins.c`).
Only an ordinary object's properties, prototype and extensibility need it, which the engine writes in seven places. The first write to a built-in begins a new epoch, and from then on
it is compared like any object that a memo reaches, with all that it holds. So a polyfill's own state is watched, and one that is installed at load costs no results. A run that compiles code is not kept.

Reading the comparison again found more that it missed, each of which gave a stale result: a property's attributes and setter, `RegExp.prototype.compile`, a revoked proxy, a `DisposableStack`,
a property of one of Hence's own functions, and the global object's prototype. Those are compared now.

**Tests.** `a_result_follows_changes_to_what_its_code_does_not_name`; `a_change_to_any_built_in_has_a_memo_run_again`, which walks them all, and found five that the first version of the barrier missed; and
`results_are_kept_beside_polyfills_and_built_ins_that_are_put_back`.

**Cost.** One test of a bit at each write to a property. A memo that calls `eval` or `new Function` in every run is never kept. In a debug build on a busy host, Murmurline's warm `timeline` went from 15.8 to 16.6 µs, and one whose reads all miss from 185 to 208. Apps that load core-js, es6-shim or reflect-metadata kept their results.

**An independent check** ran the runtime's tests with the C under AddressSanitizer and UBSan, which reported nothing, and test262, which fails nothing that the stock engine passes.
It found that an error's `stack` in a memo listed the frames of whoever called it first. A run now begins with no frames (`a_memo_sees_nothing_of_its_callers_stack`).
A second found that a result outlasted a global's becoming read-only or permanent, or the global object's being closed. Those are now compared too (`a_result_follows_changes_to_what_its_code_does_not_name`).
