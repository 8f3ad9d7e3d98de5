# lodash in an index's function stopped every put

**How it showed.** An independent test used `_.uniq` in an index. The deploy succeeded, and every put then got 422.

**Cause.** lodash keeps a time from its loading, so each executor found another definition. bson keeps a random number.

**Fix.** A deploy runs the top level twice, and is refused if an index differs. The bundler now also mends both packages, so that neither is.
lodash took the time only to skip two helpers when they are called very often, and now always calls them. Nothing reads bson's counter since its ids became random.

**Tests.** `strings_are_paged_by_prefix_and_bad_use_is_refused…` in `crates/hence/tests/end_to_end/indexes.rs`, and `an_index_may_use_the_whole_of_lodash` in `crates/bundler/tests/packages`.

**Cost.** Making thousands of curried functions in one call is slower. That was not measured.
