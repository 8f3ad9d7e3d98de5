# A restarted reader used up its app's keys

**How it showed.** An independent test restarted `hence changes` 1,000 times with a read-only folder. No key could then be made.

**Cause.** Each start made a key that it could not keep.

**Fix.** Readers and builds use the internal twin of a key that the app has.

**Test.** `a_reader_whose_folder_has_no_key_makes_none` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** None.
