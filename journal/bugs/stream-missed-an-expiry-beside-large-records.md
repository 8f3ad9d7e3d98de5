# A stream missed an expiry beside large records

**How it showed.** An independent test dated a note together with 24 values of 3 MB. The receiver kept the note for good.

**Cause.** One sweep had all 25 keys, and decoded their values.

**Fix.** Each dated key has its own sweep, a stream's sweep decodes nothing, and a sweep that fails is divided.

**Test.** `no_value_is_too_large_or_too_deep…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** A job for each dated key, in place of one for 25.
