# Releasing a cache's memory needed pages of 4 KiB

**Found by** a reading of the code. No machine with larger pages was at hand, so it was never seen, and the fix has run only with small ones.

**The cause.** The range was rounded to 4 KiB and given to `madvise`, which refuses an address inside a page. With pages of 16 or 64 KiB the cache server would have panicked.

**The fix.** It punches a hole in the file instead. That takes any offset, and zeroes the part of a page that it cannot free.

**Tests.** The cache's tests of clearing and shrinking a region, which cannot show the bug with small pages.

**What it cost.** Nothing.
