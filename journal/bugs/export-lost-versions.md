# An export and import lost versions

**Found by** an independent test of the operator's commands.

**How it showed.** 2 of 12 versions of 900 kB arrived, and both commands exited 0.

**Cause.** An export spread a large key over lines, of which an import kept the last.

**Fix.** Further lines say how many versions they come `after`, and add to those. Keeping all lines was rejected, as a file that is given twice would double them. More than 4,096 are refused.

**Test.** `all_versions_of_a_large_key_are_exported_and_imported`.

**Cost.** A store holds one key's versions in memory as it prepares them.
