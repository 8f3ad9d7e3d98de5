# Long texts broke other users' pages in Murmurline

**How it showed.** A stranger replied twice with 2.2 MB. The thread, and the timelines of the stranger's followers, were then over the
4 MiB of a result: a 422 for everyone. By the code, 8,200 followers with names of 1,024 bytes could likewise stop a user from posting.

**The fix** (`examples/murmurline/limits.ts`). A text may have 64 KiB as JSON, and a name or an archived id 256 bytes, wherever one is stored
for others to read. The largest thread is then 3.5 MiB.

**Test.** `no_texts_or_names_make_a_page_too_large`, in `bundler/tests/murmurline.rs`.

**The cost.** Longer texts get a 422, the benchmark's too. Short ones are not measured, and cost a comparison.
