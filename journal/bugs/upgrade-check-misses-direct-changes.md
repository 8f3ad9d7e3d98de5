# The upgrade's check missed direct changes

**Found by** an independent test of the fixed top level.

**How it showed.** `hence upgrade --check` was silent on seven lines whose calls were refused, such as `WORD.test(text)` with the `g` flag, `Object.assign(settings, …)` and `rooms.get(id).push(…)`.

**The cause.** It knew 13 methods, took any argument named `c` for a context, stopped at every call, and knew one spelling of a function that is called where it stands.

**The fix.** It asks the parser which uses of a variable are writes. It follows `get`, `at` and `find`, knows dates, patterns and the functions of `Object`, and tells a family's method by its number of arguments.

**Tests.** `the_check_names_a_direct_change_just_if_its_call_is_refused`, which compares the check with real calls.

**What it cost.** Nothing. It still runs no code, and so misses a change through another name.
