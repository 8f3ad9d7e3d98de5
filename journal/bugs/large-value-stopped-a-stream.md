# A large or deep value stopped a stream's shard

**How it showed.** An independent test put a value of 5 MiB, and another that was nested 998 deep. Each stopped its shard's reader.

**Cause.** A batch was an ordinary result, with a result's limits.

**Fix.** A stream's read joins the stored JSON as text, and a batch of one record may have any size.

**Test.** `no_value_is_too_large_or_too_deep…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** An imported value reaches the reader as it was stored, where JavaScript used to spell it anew.
