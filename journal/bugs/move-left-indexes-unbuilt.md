# The documented move left indexes unbuilt

**How it showed.** An independent test moved an app as the manual says. Its pages threw, and a stream's reader exited with 0 and nothing.

**Cause.** A stopped app cannot build, and nothing built when it was started.

**Fix.** `hence scale` builds as it starts an app, and controllers build what no command does. `hence changes --once` waits for a build, and fails without one.

**Test.** `a_reader_that_goes_on_from_an_imported_export…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** `hence scale` returns only after that build.
