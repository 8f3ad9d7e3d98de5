# A busy ordered feed was sorted for each read

**Found by** an independent test of bursts.

**How it showed.** A leaderboard took 40,000 scores a second. Reads of its top 20 took 6 s or got 503, and another app's cold reads took over a second.

**The cause.** A store kept all of a feed's recent appends in order, and sorted them again whenever over 16 had come.

**The fix.** It leaves out an append that has as many earlier ones above it as the widest read shows. The others are put in their places among those few. Both kinds of read now take under 5 ms at the median.
A read of over 4,096 entries still sorts them all.

**Tests.** `the_top_of_a_busy_feed_takes_a_few_steps_for_each_append_and_is_right_at_any_snapshot`.

**What it cost.** A read that is wider than all before it goes through the appends again.
