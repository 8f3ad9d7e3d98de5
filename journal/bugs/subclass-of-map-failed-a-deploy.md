# A subclass of `Map` in an index's function failed the deploy

**How it showed.** An independent test used a yup schema in an index, and got a bare `TypeError`.

**Cause.** The walk took the subclass's prototype for a map.

**Fix.** It asks whether a value has the class's insides.

**Test.** `an_index_is_built_again_wherever_its_constant_hides…` in `crates/hence/tests/end_to_end/index_builds.rs`.

**Cost.** None.
