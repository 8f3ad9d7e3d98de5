# A repeat of an import's record could pass for the first

**How it showed.** A newcomer had prepared an import and had nothing whole when the record came. After a discard and a later write the
record was repeated, and that store alone laid the import over the id again.

**Cause.** With nothing to fold, the store went past the record without noting its time.

**Fix.** It writes the time to the manifest before it goes on.

**Test.** `a_repeated_import_is_not_laid_over_ids_that_were_given_up_since`.

**Cost.** One write of the manifest, for which such a store's frontier waits.

**Found by** the independent reviews of b050f8b.
