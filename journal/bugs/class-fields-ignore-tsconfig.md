# Class fields ignored the app's `tsconfig.json`

**How it showed.** With a `target` before ES2022, or `useDefineForClassFields: false`, `tsc` assigns fields in the constructor and drops those with no value.
Once deployed, `id!: number` wiped what the base class had set, and `copy = this.text` was `undefined`, with a 200.
Who first found it was not recorded.

**The cause.** The bundler always defined fields as JavaScript does.

**The fix.** The bundler reads those two options from the folder's `tsconfig.json`, and from what it extends. Without either, fields are JavaScript's, as in the file that `hence new` writes.

**Test.** `class_fields_are_defined_or_assigned…`, in `bundler/tests/bundling.rs`. Eleven more programs were compared with `tsc`: only `(super())` in parentheses differed, and it throws.

**Cost.** Such an app changes to `tsc`'s meaning at its next deploy. A `tsconfig.json` that cannot be parsed is not used.

**An independent check** tried monorepos. A `tsconfig.json` above the app was ignored, and the app's was forced on a package beside it that had its own.
Now each has the one that `tsc` would find from its folder, or else the app's (`in_a_monorepo_each_package…`).

**Two more forms** were mended after that. The computed key of a `declare` field could be evaluated, so such a field is now dropped first (`the_key_of_a_declared_field…`).
And if `super()` was in a `try`, a branch or parentheses, fields and parameter properties were assigned before it, so `new` always threw. That now fails the deploy, and says why
(`a_class_whose_fields_would_be_assigned_before_super…`). The cost: it fails even if the class is never used.
