# For want of `URL`, packages rejected every URL

**How it showed.** A package that does `try { new URL(text) } catch { return false }`, as zod does, deployed without a word and
rejected all URLs. For want of `Intl`, `toLocaleString` and the like ignored their locale and options, and `"a".localeCompare("B")` was
1.

**The cause.** The `ReferenceError` of a missing global can be caught, and looks like bad input. QuickJS's methods do not look at a
locale.

**The fix.** Rule 56: a call that uses a missing global which programs take for granted fails with a 422 that names it, even if it
catches the error. Neither a memo nor a module's state keeps what it made of the error. A locale or options count as a use of `Intl`.
`localeCompare` without them now has the three levels of Unicode's collation, exactly for ASCII; other letters go by their code points,
so `ß` and `ø` come after `z`. An app that never reaches such code is not affected. At the top level, where packages try globals in
order to fall back or to supply them, only `URL` and `Intl` fail the deploy, and only if they stay missing. `new globalThis.URL(...)`
in a `try` is still not noticed, as reading that property is how programs ask whether it is there.

**Test.** `runtime/tests/globals.rs`.

**Cost.** A call that caught such an error and had a sound fallback now fails too. Lists that are sorted with `localeCompare` come in
another order. Not measured.
