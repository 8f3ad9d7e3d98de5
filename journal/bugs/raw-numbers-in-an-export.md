# An import refused an export's raw numbers

Found by an independent test of the operator's tools.

**How it shows.** A function stores `JSON.rawJSON("1e999")`, or an integer of 20 digits. The export has that text, and `hence import` refuses it and names the line. Nothing is lost.

**Cause.** A write keeps a raw number's spelling, and an import takes only numbers that JavaScript holds, so that it [rounds no 64-bit id](import-rounded-large-integers.md).

**Fix.** An export gives `"rawNumbers": true` to each line that has such a number, and an import keeps the digits on those lines alone. To round at the write or in the export would drop digits that the app stored on purpose. To trust a file that has an export's first line would round the ids in one that has been edited.

**A second independent test** stored a raw `-0`, which came back as `0`, and a raw `1.0`, which changed an ordered feed's order. The export now marks a line if an import would spell any of its numbers or strings otherwise, and those all stay as they are.

**Test.** `an_export_with_raw_numbers_is_imported_with_all_their_digits`, and `a_raw_value_is_found_and_kept`.

**Cost.** An export reads through each value once more. One from an earlier release needs the field added to the line that the error names.
