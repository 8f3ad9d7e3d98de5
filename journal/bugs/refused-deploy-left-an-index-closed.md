# A refused deploy left the live index closed

**How it showed.** An independent test had a deploy refused for the registry's room. The old code's pages threw from then on.

**Cause.** The old index is closed first, and nothing opened it again.

**Fix.** The command opens it again, with no build, if no other command has touched it.

**Test.** `a_deploy_that_only_the_controllers_refuse…` in `crates/hence/tests/end_to_end/index_builds.rs`.

**Cost.** Its calls wait for that moment.
