# A key that was always being fetched kept all its changes

**How it showed.** With a cache of 4 MB, a serving node's heap grew as fast as one key was written. The key was too large to cache, and always being read.

**Cause.** The changes that are kept for a key's fills were dropped only when no fill was under way.

**Fix** (rule 50). A key keeps its latest 256, and all keys together a sixteenth of the cache's limit, or 2 MB if that is more. A fill from before a dropped
change still answers its read, but is not cached.

**Tests.** `crates/cache/tests/expected.rs`.

**Cost.** A key that gets more than that during one fetch is missed again. Not measured.

**Found by** the independent reviews of b050f8b.
