# A store forgot an import whose files were missing at its start

**Found by** a reading of the store's start.

**How it showed.** Every store had voted for an import, and started once without its files. They were put back, but its record then left those ranges with no good copy.

**Cause.** The next manifest no longer listed the files, so the next start removed them.

**Fix.** The manifest keeps them as missing, and the store looks for them each second. If the record comes first, it sets those spans aside, and lays the import over them once the files are back.

**Tests.** `a_prepared_import_outlasts_a_start_without_its_files`, `an_imports_files_may_come_back_after_its_record`.

**Cost.** Until then, or until the lines are sent again or the import ends, the store keeps every file that it had at that start.
