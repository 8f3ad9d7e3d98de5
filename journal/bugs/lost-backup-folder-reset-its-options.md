# A backup whose folder was lost forgot its options

**Found by** an independent test of the backup.

**How it showed.** After `backup start` at the same path, a window of 4 s became a week. One of 90 days would have too.

**Cause.** A new label dropped the running backup's options, and a new folder has none of its own.

**Fix.** They come from the folder if it has any, then from the running backup, and only then from the defaults.

**Test.** `the_options_outlast_the_loss_of_the_folder`.

**Cost.** None is known.
