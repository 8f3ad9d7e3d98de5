//! A package with both a `main` and a `module` is loaded once, as in Node.

#[path = "../../runtime/tests/support/mod.rs"]
mod support;

#[test]
fn a_package_that_is_both_imported_and_required_is_loaded_once() {
    let folder = tempfile::tempdir().unwrap();
    let index = "import { query } from 'hence'; import { Fault } from 'dual'; import { make } from 'old';
        import * as all from 'dual';
        export const main = query(() => make() instanceof Fault && 'hidden' in all)";
    for (name, text) in [
        ("index.ts", index),
        ("node_modules/dual/package.json", r#"{ "main": "main.js", "module": "module.js" }"#),
        ("node_modules/dual/main.js", "exports.Fault = class {}; ((it) => it.hidden = true)(exports)"),
        ("node_modules/dual/module.js", "export class Fault {}; export const hidden = true"),
        ("node_modules/old/index.js", "exports.make = () => new (require('dual').Fault)()"),
    ] {
        let path = folder.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
    }
    let (bundle, _) = hence_bundler::bundle(folder.path()).unwrap();
    assert_eq!(support::App::load(&bundle, Default::default()).call("main", "{}"), "true");
}
