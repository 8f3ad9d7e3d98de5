# Ledgers ignored a lowered `--purge-after-s`

**How it showed.** An independent test lowered the setting from a day to 40 s, and deleted values. After 100 s they had left the stores, and were still in all three logs.

**The cause.** A log retires its files four times in that span. It worked out the next time at the last one, by the setting of then, so for up to six hours.

**The fix.** It keeps the time of the last retirement, and compares that with the setting of now.

**The test** is `a_log_is_purged_by_the_setting_of_now`.

**The cost.** None.

An independent test attacked the fix on real processes.
