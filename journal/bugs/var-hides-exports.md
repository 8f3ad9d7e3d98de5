# A `var exports` hid the real one

**How it showed.** An independent test imported a package that began `if (typeof exports === "undefined") { var exports = {}; }`.
It exported nothing, so a payment of 5000 passed its limit of 100, with a 200.

**The cause.** A CommonJS file's code ran in a function inside the one that had `exports`, `require` and `module` as parameters. In Node
they are its own parameters, which a `var` does not hide.

**The fix.** Those of the three that the file declares with `var` are parameters of the inner function too. The others are not, so that a
`const module` goes on working. It costs nothing.

**Test.** `a_var_does_not_hide_what_commonjs_is_given`, in `bundler/tests/bundling.rs`.

An independent test attacked the fix on real processes.
