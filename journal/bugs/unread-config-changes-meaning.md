# A configuration that did not parse was ignored

**How it showed.** An independent check left a comma out of a `tsconfig.json`. The deploy succeeded, and a class's field was lost, since the file's `target` was not seen.
A byte order mark in a `package.json` likewise changed what a default import was.

**The cause.** Four places took an error for an absent file. One was in the resolver's library, which goes on without an `extends` that it cannot load, and only lists that.
Another let a package's optional `require` pass for "not installed".

**The fix.** The resolver notes the first such file, and the deploy fails with its name and the cause. UTF-16 and Windows-1252 are refused and not guessed at, as in source files.
A `tsconfig.json` that only lists other projects had been taken for one with no options, and is now followed.

**The tests** are in `crates/bundler/tests/configs.rs`.
