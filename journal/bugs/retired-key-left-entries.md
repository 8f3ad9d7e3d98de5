# A put to a retired key left its entries

**How it showed.** An independent test put a note under an ordered id into a map that had been retired. The note was dropped, and its title stayed in the index.

**Cause.** A put under a new field has no sweep, as it replaces nothing. But a retired key drops the put, and not its entries.

**Fix.** Only a put under a new id is spared its sweep. The first fix did that just in retirable families. A second test then deployed code without that option, and the key stayed retired.

**Test.** `a_put_that_a_retired_key_drops_leaves_no_entry` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** A job for each request that adds a new field to an indexed map, as for any other put.
