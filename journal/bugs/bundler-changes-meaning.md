# The bundler changed the meaning of some programs

**How it showed.** Six small programs deployed, and gave another answer than under `tsc` and Node: a namespace's `export let`; a
namespace in two blocks; ``String.raw`</script>` ``; a local `process`; CommonJS that relies on sloppy mode; and a second `require` of
a file that threw. A seventh turned up on reading: `require` of an ES module gave a copy of its variables.

**The cause.** oxc only warns of the first, does not notice the second, and escapes the third. The rest were the bundler's own.

**The fix.** Any warning of oxc's transform fails the deploy, as does a name that a namespace takes from another of its blocks.
Templates keep their raw text. Only the global `process` is replaced. CommonJS is compiled as a script, and so is strict only if it
says so. A file that threw is forgotten, and `require` of an ES module gives getters.

**An independent check** found that a `.js` file with no imports or exports had become sloppy in a `"type": "module"` package; it is now
a module. A `require` of a plain template was not bundled, which a `try` hid, and now is. One of a computed name threw
`MODULE_NOT_FOUND`, which a package takes for an optional part that is absent. Now it does so only if no file in the package has that last name, or no such package is
installed. Otherwise it fails the call or the deploy (rule 163). To bundle all that a pattern matches would miss a `require` under another name, as moment has, and
to fail every computed name would refuse packages that look for what is really absent.

**Test.** One for each, from `namespaces_that_would_change_their_meaning_are_refused` on, in `bundler/tests/bundling.rs`.

**Cost.** Those namespaces no longer deploy. A CommonJS file is now two modules of the bundle, and is parsed when it is first required.
Bundles that were made before still load, with their old meaning until they are deployed again.

**An independent check** of rule 163, and of the search of Maps and Sets, deployed and called 62 small apps that used about 50 npm packages. It found no false alarm. The rule fired only for
a locale of `moment` that had not been imported.

**A later check** found that a function which was made again from its own text, as by `new Function`, threw if it had an object literal, since the bundler turns those into calls of imports.
They are now also globals that cannot be enumerated (`a_function_with_an_object_literal_can_be_made_again…`).

**An independent check** found that those globals were numbered afresh by each deploy, so a text that one deploy had stored made objects with other keys under the next, with a 200.
Their names now spell their keys, so such a text works or throws (`a_functions_text_means_the_same_in_another_bundle`). Bundles are a little longer, and older ones load as before.

**Found by** the independent reviews of b050f8b.
