# For want of `URL`, packages rejected every URL

**How it showed.** A package that does `try { new URL(text) } catch { return false }`, as zod does, deployed without a word and
rejected all URLs. For want of `Intl`, `toLocaleString` and the like ignored their locale and options, and `"a".localeCompare("B")` was
1.

**The cause.** The `ReferenceError` of a missing global can be caught, and looks like bad input. QuickJS's methods do not look at a
locale.

**The fix.** Rule 56: a call that uses a missing global which programs take for granted fails with a 422 that names it, even if it
catches the error. Neither a memo nor a module's state keeps what it made of the error. A locale or options count as a use of `Intl`.
An app that never reaches such code is not affected. A package may try a global while it loads, since it then has no input to judge.
A deploy fails if the app's own top level used one, even through a package, and left it missing. `localeCompare` is ICU4X's root
collation.

**An independent check** ran forty uses of npm packages against Node. The first fix refused core-js's `URLSearchParams`, which tries `URL`
as it loads, and let an app's top level swallow any other global's error. It did not notice `new globalThis.URL(...)` in a `try`: now the
engine looks at the code that called, constructed or read from `undefined`. Its own collation was wrong outside ASCII; ICU4X agrees with
Node on 20,000 random pairs, but takes quadratic time over a run of marks, so such runs are broken up.

That search of the code missed a global that was copied under another name. It is gone: the `undefined` that `globalThis` gives for a missing global now carries the
global's number, in bits that no operation looks at, and the error of using that very value names it (`so_does_its_use_by_any_other_name`).

**Test.** `runtime/tests/globals.rs`.

**Cost.** A call that caught such an error and had a sound fallback now fails too. Lists that are sorted with `localeCompare` come in
another order. ICU4X and its tables are a new dependency, and a
comparison is charged 32 to 256 bytes of memory a character. Not measured.

**Found by** the independent reviews of b050f8b.
