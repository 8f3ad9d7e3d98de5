# Lookups beside a bulk put froze every cache

**How it showed.** One mutation put 30,000 fields while three queries looked up 4,000 of them. No cache took a turn for 80 s.

**The cause.** Each field is a fill of its own, and each went through the whole change. Only packing was counted.

**The fix.** The changes that a fill goes through count against its read's limit, and large ones against an allowance for the whole cache. Past either, the reader gets a copy and nothing is cached. Another app's longest wait was then 62 ms.

**Tests.** `many_fills_of_one_map_do_not_each_go_through_a_bulk_put`.

**What it cost.** Such a key may be missed once more.

**Found by** an independent test.
