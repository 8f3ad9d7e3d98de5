# A page saw a put that came after its start

**How it showed.** An independent test began a page, moved a record within its list, and awaited the page. The record was missing.

**Cause.** A page is several reads, and each took the request's writes as they were by then.

**Fix.** All take the number of writes from the page's start.

**Test.** `a_page_does_not_see_the_writes_that_follow_its_start` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** One more native call for each page.
