# The bundler changed the meaning of some programs

**How it showed.** Six small programs deployed, and gave another answer than under `tsc` and Node: a namespace's `export let`; a
namespace in two blocks; ``String.raw`</script>` ``; a local `process`; CommonJS that relies on sloppy mode; and a second `require` of
a file that threw. A seventh turned up on reading: `require` of an ES module gave a copy of its variables.

**The cause.** oxc only warns of the first, does not notice the second, and escapes the third. The rest were the bundler's own.

**The fix.** Any warning of oxc's transform fails the deploy, as does a name that a namespace takes from another of its blocks.
Templates keep their raw text. Only the global `process` is replaced. CommonJS is compiled as a script, and so is strict only if it
says so. A file that threw is forgotten, and `require` of an ES module gives getters.

**An independent check** found that a `.js` file with no imports or exports had become sloppy in a `"type": "module"` package; it is now
a module. A `require` of a plain template was not bundled, which a `try` hid, and now is. One of a computed name still throws
`MODULE_NOT_FOUND`, which a package can take for an optional part that is absent
(`known_issue_a_file_that_is_required_by_a_computed_name_is_not_bundled`).

**Test.** One for each, from `namespaces_that_would_change_their_meaning_are_refused` on, in `bundler/tests/bundling.rs`.

**Cost.** Those namespaces no longer deploy. A CommonJS file is now two modules of the bundle, and is parsed when it is first required.
Bundles that were made before still load, with their old meaning until they are deployed again.
