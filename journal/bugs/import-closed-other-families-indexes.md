# An import closed the indexes of other families

**How it showed.** An independent test imported one price, and pages of posts got 422.

**Cause.** The map did not know which families an import names.

**Fix.** The command reads its files first, and closes only those families' indexes. Controllers leave a family with an open index out of the import, so no line can name it.

**Test.** `an_import_closes_only…` in `crates/hence/tests/end_to_end/index_builds.rs`.

**Cost.** An app with indexes has its files read once more, up to the first line of each indexed family.
