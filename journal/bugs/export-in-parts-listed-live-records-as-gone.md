# An export in parts listed live records as gone

Found by an independent reading of exports.

**How it showed.** A part has a stream's waiting entries, but only some of its records, so it listed the others as gone. Their import gave each an entry before the records showed. So a reader of a running app could get the deletion of a live record, and only later the record. It was not run before the fix.

**Fix.** A part lists all such ids for the import's build, which gives a deletion only for those that then have no value. A file with such ids now counts as naming the stream's register, so that the build takes place even if no record is left.

**Test.** `an_export_in_parts_lists_no_live_record_as_gone_and_still_carries_deletions`.

**Cost.** Those deletions reach a reader with the build, and not before it.
