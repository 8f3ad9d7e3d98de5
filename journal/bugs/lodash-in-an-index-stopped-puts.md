# lodash in an index's function stopped every put

**How it showed.** An independent test used `_.uniq` in an index. The deploy succeeded, and every put then got 422.

**Cause.** lodash keeps a time from its loading, so each executor found another definition.

**Fix.** A deploy runs the top level twice, and is refused if an index differs. It names a way round. Such a function is still not accepted: that needs the engine to tell which variables it reads.

**Test.** `strings_are_paged_by_prefix_and_bad_use_is_refused…` in `crates/hence/tests/end_to_end/indexes.rs`.

**Cost.** A deploy with indexes runs the top level once more.
