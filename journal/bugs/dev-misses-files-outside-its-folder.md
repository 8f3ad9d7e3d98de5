# `hence dev` missed saves of files outside the app's folder

**How it showed.** A save of `../common.ts`, or of a file in a linked folder, deployed nothing, and the old code went on running.
Who first found it was not recorded.

**Cause.** It watched the folder alone.

**Fix.** It also watches the files of the last bundle, less packages.

**Test.** `dev_deploys_a_save_of_a_file_that_is_imported_from_outside_the_folder`.

**Cost.** An app that imports such a file is deployed twice at first. One that has never been bundled is watched only once it has.
