# A resumed import wiped later writes

**Found by** an independent test of the operator's commands.

**How it showed.** An interrupted import committed by itself. The documented rerun imported it anew, and wiped 50 payments.

**Cause.** A finished import was known only by its name, and only until the next one.

**Fix.** The map keeps the app and the name of its 32 earlier imports, beside the hash of their lines. A command whose lines match one aborts instead of ending its own. After other lines it fails, since the operator may mean to go back. Names alone do not decide, as scripts may take turns with two.

**Test.** `lines_that_are_imported_again_undo_no_later_write`.

**Cost.** A repeat is staged whole before it is known. A deliberate one needs `--again`. The registry's format is raised.
