# An app could count in a listed package

**Found by** an independent test of the fixed top level.

**How it showed.** Ids from the precision of decimal.js repeated. A top-level `new Packr({ structures: [] })` stored bytes that could not be unpacked.

**The cause.** The list trusted all the code of most packages, with whatever they could reach.

**The fix.** The list excepts the functions that set or register something, and the variable by which msgpackr and cbor-x note a new shared structure. An independent test of that fix found five more contrived forms, of which four are now refused. See [the decision](../judging-the-top-level.md).

**Tests.** `a_reviewed_packages_settings_are_fixed_once_the_app_has_set_it_up` in `crates/runtime/tests/ids.rs`, and `crates/bundler/tests/popular/counters.txt` with the real packages.

**What it cost.** A call of `Decimal.set`, `marked.use` or their like in a function now fails, unless it changes nothing or the app names the package.
