# A memo gave one user another's result, by way of a module's variable

**How it showed.** A memo read who was asking from a module's `let`. After a plain `hence deploy`, Bob was given Ada's secret.

**The cause.** A result is kept by its argument and the keys that it read. Only `hence dev` checked that it depended on nothing else.

**The fix.** Rule 57: a deploy refuses a memo that can reach a variable which one of the app's functions assigns, and names both. The
search (`runtime/engine/closures.c`) follows the closures and objects that the top level has really left, so imports, aliases, methods
and wrappers hide nothing. Packages' own assignments are left out, since nearly all are tables built on first use, which an app cannot
change. An object that is changed is not caught either (`known_issue_a_memo_that_reads_an_object_which_a_function_changes_keeps_its_first_result`).
[The guarantees](../docs/guarantees.md#not-promised) list all that is not.

**An independent check** got past it by handing an `import * as` to a helper, spreading it, or indexing it. A memo that does anything
with one but read properties by name now reaches all of it.

**Test.** `a_memo_that_uses_a_variable_which_a_function_assigns_is_refused`, in `bundler/tests/bundling.rs`.

**Cost.** Some harmless apps are refused: one whose memo uses a `let` that is filled on first use, or an object of which another method
uses such a variable. Code that is already deployed is not checked.
