# One imported line left a gap in the backup

**Found by** an independent test of the backup.

**How it showed.** After an import into any app, no moment could be restored until every key of the cluster had been copied anew.

**Cause.** The log has only an import's record, so it voided all images.

**Fix.** The writer copies the run that the stores have prepared, with the code that takes images. The controllers hold the record back until it reports that it has all of it. A restore lays those rows over the rest when it meets the record. Copying them afterwards was weighed: stores would have had to keep them, and the latest date would have stood still meanwhile.

A backup must not stop the cluster, so one that gets no more of the rows for 20 s is not waited for, and gets the gap as before. At first any commit counted as progress. An independent test then held an import for good, with a volume that had room for the log alone. See `an_import_waits_only_while_the_backup…`.

**Tests.** `imports_are_replayed_from_the_images_before_them`, `an_imports_rows_last_as_long_as_a_short_window_needs_them`. The simulation used to forbid any import between an image and a cut. It now demands that import's rows for every place.

**Cost.** With a backup, an import takes as much longer as copying its rows does, and about a second at least. Commits have two more optional fields.
