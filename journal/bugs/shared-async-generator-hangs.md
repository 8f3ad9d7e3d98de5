# Four workers on one async generator got a 422

**How it showed.** An independent check bounded concurrency in the usual way, with several `for await` loops over one generator. With four, the call "waited on nothing".

**The cause.** Once a generator had ended, QuickJS answered one queued request and forgot the others. quickjs-ng had mended that after the commit that `rquickjs-sys` 0.15.0 carries.

**The fix.** There is no newer release of the crate, so the 30 later commits to the engine's sources, up to 1 January 2027, were gone through. Six mend something that a function can reach,
and each now has an edit in `engine/edits.rs` and a test in `tests/language.rs` that failed without it: this one, a generator that is asked again as it yields, the text of a
revoked proxy, the error of a buffer's `transfer`, `DOMException` as an error, and the memory of greedy patterns. `==` on ropes had been mended here already.
The others are new features, wording, leaks when memory has run out, or need workers or parts of the C API that Hence does not use.

For patterns, upstream adds two instructions. Here the matcher merges states that differ only by one character, which needs three edits. 6 MB of text had broken the limit of 128 MiB.
45,000 random patterns, on five texts each, matched exactly as they did before.
