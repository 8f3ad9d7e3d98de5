# A cache could take three times its limit, or run out of addresses

**How it showed.** A cache of 64 MB with values of 66 KB reported 59 MB and held 194. One of over 8 GB panicked at 131,072 such values.

**Cause.** A row of over a quarter of a segment had the segment to itself, and only its own bytes were counted. A segment that was used again kept all its pages. And the
log's addresses were asserted to be enough for twice the limit, where such rows took four times.

**Fix.** Whichever segment has more room stays open, and the other gives its unused pages back if they are over a sixteenth of it. A cache evicts once seven eighths of its addresses are in use,
and does not keep a row for which it has no run of segments.

**Tests.** `the_kernel_gives_it_little_more_than_its_limit…` in `crates/cache/tests/costs.rs`, and `a_cache_that_is_short_of_addresses_evicts` in `cache.rs`.

**Cost.** A system call and some page faults for a segment of large rows. Not measured.

**Found by** the independent reviews of b050f8b.
