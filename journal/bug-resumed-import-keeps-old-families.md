# A resumed import went by the families of an earlier deploy

**How it showed.** An import was stopped, a deploy raised a feed's `keep` from 5 to 100, and the import was run again. It exited with 0, and kept 5 of a key's 50 entries.
And one that had stopped at a family which the app lacked still refused that line after the family had been deployed.

**Cause.** An import copies its app's families when it begins, and a command that resumed it never looked at the app again.

**Fix.** The edit that resumes an import takes in the families that are new. It is refused if one has another kind or `keep`, since the stores' batches were parsed with the old one.

**Test.** `a_resumed_import_goes_by_the_families_that_are_deployed`.

**Cost.** After such a deploy the import must be aborted and sent again, even if none of its lines names that family. A command that is running when the deploy is made goes on as it began.
