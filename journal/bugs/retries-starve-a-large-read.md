# Retries of a large cold read could keep it from ever being answered

**How it showed.** In the simulation (seed 6017090 at b7bf7b6, one of 14,400), an audit of about 1,560 keys timed out on every try for 20 s, with no fault. The request limit was 700 ms, a key cost a
store about 0.5 ms, and the cache was too small to keep the keys.

**Cause,** by the trace. The reader's zone had one store, which was asked for every key and took 770 ms, while five others were idle. Those answers taught the reader to hedge only after 630 ms.
When it did, the first store still read all that the others had answered. So it fell 2 s behind, and the next tries joined its fetches.

**Fix.** Past 256 keys for one store, a read's keys go to whichever sound replica has been given fewest. And when such a read is over, its other gets are cancelled.
The first alone made that seed pass, on that commit. A fetch still outlives its request, so that it fills the cache for a retry.

**Tests.** `a_large_cold_read_is_answered_though_its_tries_overlap` (simulated overloads), `a_long_read_that_is_over_cancels_its_other_gets` and `nor_do_reads_that_are_cancelled` (store).
With a try every 150 ms after a stall, each a second's work for six stores, 2 of the last 15 were answered before, 1 with the sharing alone, and all with both. One try alone takes 160 ms, and took 470.

**Cost.** There is a new message, `Read::Cancel`. Up to two thirds of a long read now cross zones, and warm three stores' memory in place of one's. Not measured.

**It came back.** Seed 42000336 of the guards' series at 15dd581e, one of 800, failed in the same way. After a full restart, the dispatchers' search for jobs took about half of each slow store's time for over 20 s.
Tries then came faster than the stores could read for them. A fetch lasts 3 s though its request had 700 ms, and a cache of 1 KiB kept nothing of it. So each new try queued for 1.7 to 3 s behind those that had ended.
To end a fetch with its request would mend that, but would starve a read whose retry needs the cache that its first try fills.

## Wide fetches take turns

The same collapse showed on real processes, with 200 merges a second of 5,000 busy feeds on three cores. Even with the stores' memory bounded, 1,819 got 503 and 32 were answered in a minute, and another app had 47 reads answered.
A gateway's window is never narrower than about eight calls, and here each is a third of a second of work.

So a cache server now bounds each function's wide fetches (`cache-server/wide_turns`). That load then had 110 answered, 11,881 refused with 429 and 9 with 503, and the other app had 119 answered and one 503. Those are single runs on a crowded host, before the last step below.

| Step | Tries answered a second, of 30, at slow stores | Five tries a second after a stall |
|---|---|---|
| Before | None | All answered |
| A bound, with the newest first | None | Not looked at |
| And a pause after a fetch that queued | About 1 | 7 of 12 failed |
| And stale reads are refused | About 1 | 2 of 12 failed |
| And equal reads share an answer | About 9 | 3 of 12 failed |
| And no pause unless four wait | About 8 | All answered |
| As it is: the oldest has every other turn, and a slow fetch counts only after one that queued | About 3 | All answered |

**Tests.** `tries_of_a_large_cold_read_do_not_starve_each_other_at_slow_stores`, and `a_function_waits_for_its_own_wide_fetches…`.

**Cost.** One function has at most 8,192 keys of wide fetches under way at a machine, or one fetch if they are slow, though the stores may have room for more.
