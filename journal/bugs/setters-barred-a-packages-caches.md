# Plain uses of ajv and marked were refused

Found by an independent test of packages, before any release had the fault.

**How it showed.** These got a 422, and ran on 424dc34a: ajv's plugins and `compileAsync`, `addSchema` on an ajv that the function had made, and an extension of marked's that lexes a list.

**Cause.** A function that the list excepts could write nothing, not even to the package's own caches. And a plugin's call of ajv's `scopeValue` counted as the app calling a setter.

**Fix.** The list has a new word for a method that may not change what the package made for the app's top level, but may fill its caches. ajv's `name` and `value` are no longer excepted,
as [their numbers now differ between calls](generated-names-repeated.md). A schema that `compileAsync` loads counts as cached.

**Tests.** `a_method_that_may_not_change_the_top_levels_instance_may_still_fill_a_cache`. `popular/uses.txt` has the real packages, and the setters of seven others on a call's own object, which had no such fault.

**Cost.** None.
