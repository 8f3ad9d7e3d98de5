# Large `versions` keys filled the cache's thread

**How it showed.** Eight keys of 10 MB each got 50 tiny puts a second. Another app's calls took up to 2 s, and some reads got 503.

**The cause.** Each change packed all of a key's versions again, outside the allowance that bounds this for sets, maps and feeds.

**The fix.** Versions count against it too, and so does what a change adds to a feed. A busy value that could not take its next change is not cached. The other app's calls then took 14 ms at most.

**What failed.** With the allowance alone, each value was cached, dropped and fetched again, and on a crowded host most of its reads got 503.

**Tests.** `large_versions_are_dropped_if_they_would_be_written_again_in_each_tick`.

**What it cost.** Versions of over 4 MiB are fetched again after each change.

**Found by** an independent test.
