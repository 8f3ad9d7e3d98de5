# A stream missed the expiry of a key that was empty when it was built

**How it showed.** An independent test built a stream while a key had a date and no value, and then put to it. The receiver kept the record after its date.

**Cause.** The build's listing left out such keys, so their dates had no sweep.

**Fix.** It lists them.

**Test.** `a_key_that_had_only_a_date…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** None.
