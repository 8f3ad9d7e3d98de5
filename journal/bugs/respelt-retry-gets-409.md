# A retry that was spelt differently got 409

**How it showed.** An independent check sent a retry with the same key and value, but other spacing or another order of fields. It was told `key_reused`, and never learned its outcome.

**Cause.** A receipt kept a hash of the body's text.

**Fix.** It keeps a hash of the value (`executor/src/canonical.rs`), with numbers as the doubles that the function gets. An earlier build's receipt has the old hash, so an executor that is told
`KeyReused` asks once more with that. No format changes, and only a call that would have had a 409 pays the round trip.

| Also considered | |
|---|---|
| `serde_json::Value`, as guards use | It refuses half a surrogate pair, `1e999` and nesting past 128. Guards may lump those together, but keys may not |
| Both hashes in every attempt | Every mutation would hash its body twice, for receipts that are gone an hour after an upgrade |
