# A call could count in a top-level URL's parameters

Found by an independent test of the fixed top level.

**How it showed.** `api.searchParams.n = (api.searchParams.n ?? 0) + 1` gave 1 in every call, where `api` was a `URL` of the top level.

**Cause.** A URL makes its parameters when they are first read. That write is trusted, and what it stored counted as the call's own object.

**Fix.** What a built-in makes on first use is now guarded as it returns, like [what a listed package keeps](../judging-the-top-level.md#what-a-package-keeps-and-what-it-is-given).
The URL's own code is unchanged, as deployed indexes' definitions cover it.

The same mistake was in weak maps: an entry under such an object, or under one that a package keeps, counted as private to the call. It is now a change, unless that package made the map too.

**Tests.** `what_a_url_makes_on_first_use_is_as_fixed_as_the_url`, and `a_weak_map_cannot_count_under_an_object…`.

**Cost.** A call's first read of such parameters goes through them once more.
