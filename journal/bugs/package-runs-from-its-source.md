# A package ran from its TypeScript, and not from what it was built to

**How it showed.** An independent test made a package with `index.ts` beside the `index.js` that its `main` named. A class field that the package's own
compiler had dropped was defined again, and `new Cents(250)` was saved as `{}` with a 200.

**The cause.** The resolver put `.ts` before `.js` everywhere. That is right for an app, whose imports may name a `.js` that does not exist.

**The fix.** Under `node_modules`, `.js` comes first. A package that names its `.ts`, or has nothing else, still runs that.

**The test** is `a_package_runs_what_it_was_built_to_and_an_app_its_source`.

**The cost.** A second lookup of each package's file, during a deploy.

**An independent check** found that the first form of this also put a package's `x.json` before its `x.ts`. JSON is last again, and the test has that case.

An independent test attacked both forms of the fix on real processes.
