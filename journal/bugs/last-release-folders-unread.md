# The last release's folders were refused, or read in part

**How it showed.** An independent check started a cluster that 53b0e3c had written. Its ledgers' folders were refused. Its stores'
manifests would have been read without their appendix, which says which branch the rows are of, and which spans have been given up.

**Cause.** `Op::Salvage` changed the ledgers' fingerprint, and a format could extend only one other. A field had been added in the middle
of the manifest's appendix, and an appendix that does not decode is taken for missing.

**Fix.** A format extends several. The field has moved to the second appendix.

**Tests.** `a_ledger_takes_a_folder_of_the_format_that_its_own_extends` and `a_manifest_that_ends_with_its_first_appendix_is_read_in_full`.
Whole clusters of b050f8b and of 53b0e3c were started too, and kept their data.

**Cost.** None. A ledger's folder that this build has used is closed to those.
