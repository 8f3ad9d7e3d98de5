# Functions inside an export were dropped without a word

**How it showed.** `export * as users from "./users"` deployed without those functions, and their calls got 404. So it was with `export
default { ... }`, a namespace, `Object.assign(exports, ...)`, and a name that two `export *` both had.

**The cause.** Only the entry's direct exports get a name, and nothing looked at the rest.

**The fix.** If some function has no name, the deploy searches the exports of the entry, and of all that it passes on by `export *`, to
six levels and 5,000 objects. It fails if it finds one, and says where. A function that is simply not exported is still allowed.

**Test.** `a_function_that_is_exported_without_a_name_is_refused`, in `bundler/tests/bundling.rs`.

**Cost.** Such an app no longer deploys.

**An independent check** tried arrays, frozen objects and a class's instance, which are refused. A function in a `Map` or a `Set` was not found, and now is
(`a_function_in_an_exported_map_or_set_is_refused`).
