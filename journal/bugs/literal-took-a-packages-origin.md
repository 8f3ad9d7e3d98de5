# A call's own object was taken for a package's

Found by an independent test of packages, before any release had the fault.

**How it showed.** After `ajv.validate(schema, it)`, a write to the call's own `schema` passed in an engine's first call, and got a 422 in later ones. The other way round, a counter's object in a lazy schema went unguarded, so its ids repeated.

**Cause.** Who made an object is kept in four bytes that were padding. The Rust that makes an object from a template still had them as padding, and so left there what a freed object had.

**Fix.** They are a field there too, which is cleared.

**Test.** `a_calls_literal_is_never_taken_for_a_reviewed_packages_object`.

**Cost.** One more store of four bytes for each such object, which was not measured.
