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

**What stays.** Seed 42000336 of the guards' series at 15dd581e, one of 800, failed in the same way. After a full restart, the dispatchers' search for jobs took about half of each slow store's time for over 20 s.
Tries then came faster than the stores could read for them. A fetch lasts 3 s though its request had 700 ms, and a cache of 1 KiB kept nothing of it. So each new try queued for 1.7 to 3 s behind those that had ended.
To end a fetch with its request would mend that, but would starve a read whose retry needs the cache that its first try fills. That was not tried. `known_issue_tries_of_a_large_cold_read…` is the scripted form.
