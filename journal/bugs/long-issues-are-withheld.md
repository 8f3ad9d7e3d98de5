# A schema's long issues were withheld

**Found by** an independent test of the runtime.

**How it showed.** A refusal whose messages passed 1 MiB had no issues at all.

**Cause.** Their number was bounded and their size was not, and an error's data is dropped if it is too large.

**Fix.** Messages and keys are cut at 1,000 characters, and issues are left out once they pass 100,000 in all.

**Test.** `a_schemas_long_issues_are_shortened`.

**Cost.** None.
