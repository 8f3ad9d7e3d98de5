# Generators and async set-up of late modules repeated ids

**Found by** an independent test of the fixed top level.

**How it showed.** A counter in a generator of a module that a call imported, or in what its async set-up made, began again in every call. The same went for a pattern with the `g` flag, and for `import.meta`.

**The cause.** Only sealed generators were refused, and a module was fixed before its promise jobs had run.

**The fix.** A load runs all its own jobs, and all that it makes is guarded. Each `import.meta` is made before the seal. See [the decision](../judging-the-top-level.md).

**Tests.** `no_call_goes_on_with_what_a_late_module_began` and `a_module_that_a_call_imports_is_fixed_once_it_has_run` in `crates/runtime/tests/ids.rs`.

**What it cost.** The promise jobs of a file that a call requires run before `require` returns, so the call sees it as the second call in Node would.
