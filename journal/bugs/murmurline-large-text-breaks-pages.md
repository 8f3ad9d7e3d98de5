# Long texts broke other users' pages in Murmurline

**How it showed.** A stranger replied twice with 2.2 MB. The thread, and the timelines of the stranger's followers, were then over the
4 MiB of a result: a 422 for everyone. By the code, 8,200 followers with names of 1,024 bytes could likewise stop a user from posting.
An independent review of b050f8b found it.

**The cause.** Nothing bounded what one user could put in the pages of others.

**The fix** (`examples/murmurline/limits.ts`). A text may have 64 KiB as JSON, and a name or an archived id 256 bytes, wherever one is stored
for others to read. The largest thread is then 3.5 MiB.

A stranger could also hide 250,000 posts from a user, whose pages all read that set whole, and so failed for good. They now read its first 500, and those of the
authors who block the user. If there are more, they look up each post that they show.

**Tests.** `no_texts_or_names_make_a_page_too_large` and `a_stranger_who_hides_very_many_posts_from_a_user_breaks_none_of_their_pages`, in `bundler/tests/murmurline.rs`.

**The cost.** Longer texts get a 422, the benchmark's too. Pages cost a few more instructions, which were not measured.
