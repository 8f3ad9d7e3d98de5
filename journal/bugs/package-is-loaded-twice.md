# A package was loaded twice

**Found by** an independent test of the runtime.

**How it showed.** With yup both imported and required, `instanceof ValidationError` was false, and invalid input passed.

**Cause.** An import took a package's `module`, and a `require` its `main`.

**Fix.** If a `main` is required anywhere, the app is compiled again with imports taking it too. An `import *` still has the names that the `module` shows. Ignoring `module` altogether would have broken apps that rely on it.

**Test.** `a_package_that_is_both_imported_and_required_is_loaded_once`.

**Cost.** Such a deploy compiles twice.
