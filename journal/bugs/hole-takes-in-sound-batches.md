# `hence ledger recover` gave up sound records beside a damaged one

**How it showed.** A review of the code found it. In a scripted test nine writes came with no pause, two disks were lost, and the fifth write rotted on the third. If that node restarted, the fourth write was given up too. If it ran on, all nine were.

**Causes.** At a gap, a log dropped whatever was not known to be saved, as the lost batch might have cut it off. Under load, only the next batch says that one was saved.
And a running node dropped the whole extent in which it found damage, which is up to 64 KiB of batches.

**Fix.** Only a new epoch cuts a log. So if the batch after a gap is of the same epoch, its word on what was saved counts for the entries before the gap (rule 320).
A read or a scrub that finds an extent damaged keeps each of its sound batches, as a restart does.

**Tests.** `rule_320_…`, `a_read_that_finds_a_damaged_batch_keeps_its_neighbours`, and the same for `a_scrub_…`. `whichever_frame_rots_a_restart_revives_nothing_that_was_cut` is the other side.

**Cost.** The sound batches of a damaged extent are read once more, one at a time. No format or message changed.

**What stays.** If an epoch began in the gap, the batch before it goes unless it was known to be saved. The lost frames alone said whether it was cut off, so that breaks no promise.

An independent test attacked the fix on real processes.
