# An import refuses an export's raw numbers

**Open.** Found by an independent test of the operator's tools.

**How it shows.** A function stores `JSON.rawJSON("1e999")`, or an integer of 20 digits. The export has that text, and `hence import` refuses it and names the line. Nothing is lost.

**Cause.** A write keeps a raw number's spelling, and an import takes only numbers that JavaScript holds, so that it [rounds no 64-bit id](import-rounded-large-integers.md).

**No fix was built.** To round at the write or in the export would drop digits that the app stored on purpose. To trust a file that has an export's first line would round the ids in one that has been edited.

**Test.** `known_issue_an_export_with_a_raw_number…`.
