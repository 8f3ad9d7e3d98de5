# Missing globals could be caught, and three corners differed from Node

**Found by** an independent test of the runtime.

**How it showed.** A `catch` swallowed the use of `MessageChannel` and six others. A walk over `URLSearchParams` ended at a `break`, a point off its curve was imported, and a modulus kept its leading zero.

**Cause.** The list of missing globals was short, the walks were generators, and nothing checked a public point or trimmed a JWK.

**Fix.** The list has the other classes that browsers and Node share. A walk is a plain iterator. Ring checks the point, and a JWK's numbers are trimmed as they are read.

**Test.** `the_use_of_a_missing_global_fails_the_call_even_if_it_is_caught`, `a_walk_over_parameters_goes_on_after_a_break`, `a_key_is_refused_for_the_right_reason` and `a_modulus_is_exported_without_a_leading_zero`.

**Cost.** Importing a public ECDSA key takes one multiplication on the curve.
