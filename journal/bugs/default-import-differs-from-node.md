# A default import of CommonJS was not Node's

**How it showed.** An independent test used a package of `"type": "module"` that did `import pkg from "limits"; const { MOST } = pkg`,
as Node advises. `MOST` was `undefined`, and the app answered wrongly with a 200.

**The cause.** Every importer got `exports.default` of a file that sets `__esModule`. Node gives `module.exports`.

**The fix** is rule 341. A file that Node would run as an ES module imports another face, `f?node`, which differs only in its default.
TypeScript and other `.js` files keep what `esModuleInterop` gives, and the reference says so.

**Test.** `rule_341_…`, in `bundler/tests/bundling.rs`.

**The cost.** Such an importer is compiled twice. From an app's next deploy, one that relied on the unwrapping behaves as it does in Node.

An independent test attacked the fix on real processes.
