# A limit in the test of a store's memory had been raised

**How it showed.** A review found that `weeks_of_writes_wear_nothing_out` had been given 8 KiB more after it failed. With its first limit it failed by 1,806 bytes, and lately by 7,186.

**Cause.** Each open table had grown. A profile of the heap showed about 250 of them.

**Fix.** A table keeps its three lists without spare capacity, and its roster, which few have, behind a pointer. That is 40 bytes less for each. The first limit is back, with 2,494 bytes to spare.

**Cost.** None was seen. No format changed.
