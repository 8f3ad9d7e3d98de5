# An index with a stream's name dropped its deletions

**How it showed.** An independent test replaced an index by a stream of the same name, rolled back, and deployed again. The receiver kept 20 deleted posts.

**Cause.** The two share their families, and the index's sweeps removed the stream's lines.

**Fix.** A deploy or a rollback that would give the name to the other kind is refused.

**Test.** `a_stream_and_an_index_cannot_take…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** Such a change needs a new name.
