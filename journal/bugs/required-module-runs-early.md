# A required ES module ran too early, or when it should not

**How it showed.** An independent test wrote `if (process.env.NODE_ENV !== "production") require("./debug.js")`, where the file was an
ES module. It ran in production, with 200s. Any ES module ran before the first line of the file that required it.

**The cause.** The bundler made a static import of each `require`.

**The fix** is rule 340. The import now goes through a module `f?linked`, whose imports the engine links but does not run. So a bad
import still fails the deploy, and a memo's state still includes the module's exports. The `require` runs the module through a native.
QuickJS's own evaluation cannot begin within another, so `require.c` walks the imports itself.

Two things worked only because of the early run, and are kept:

- A family or a memo in a module that only a function requires. A module that uses `hence` still runs early if it and its imports
  only make functions, literals and declarations (`inert.rs`).
- A module that imports the CommonJS file that requires it. That file's exports are now taken again when it has run.

**Tests.** `rule_340_a_module_runs_when_it_is_required_and_only_then` and the four after it, in `bundler/tests/bundling.rs`.

**The cost.** From an app's next deploy; older bundles run as before.

- A `require` that would have to wait for a top-level `await` throws, as in Node. It used to succeed.
- A module that only a function requires runs in that call, and on its bill. If it declares a family or a memo and is not inert, the
  call fails with an error that says to declare it at the top level, as it does for CommonJS or an `import()`.

**An independent check** showed that such an app was still deployed, in place of one that worked. The deploy now fails if the family's name can be read in the
module's text (`a_deploy_fails_if_a_required_module_would_declare_its_family_too_late`).
It also found that every call failed if a function was the first to load any of the app's ES modules, as the natives for object literals can be made only at the top level.
The entry now imports those (`a_function_may_be_the_first_to_load_a_module_with_an_object_literal`).

An independent test attacked both forms of the fix on real processes.
