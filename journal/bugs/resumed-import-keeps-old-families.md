# A resumed import went by the families of an earlier deploy

**How it showed.** An import was stopped, a deploy raised a feed's `keep` from 5 to 100, and the import was run again. It exited with 0, and kept 5 of a key's 50 entries.
And one that had stopped at a family which the app lacked still refused that line after the family had been deployed.

**Cause.** An import copies its app's families when it begins, and a command that resumed it never looked at the app again.

**Fix.** The edit that resumes an import takes in the families that are new. It is refused if one has another kind or `keep`, since the stores' batches were parsed with the old one.

**Test.** `an_import_goes_by_the_families_that_are_deployed`, `rule_270_no_family_changes_under_an_import`.

An independent check found that a command which was running, or had sent all its lines, when the deploy was made still went by the old `keep` or kind.
So such a deploy or rollback is now refused until the import has taken effect or been aborted (rule 270). Only an import that an earlier build left can meet the refusal above.

**Cost.** That deploy waits for the import, even if none of its lines names the family. Letting the deploy abort the import would throw hours of work away unasked.
