//! A `tsconfig.json` or `package.json`, however it was saved, is obeyed or refused by name.

#[path = "../../runtime/tests/support/mod.rs"]
mod support;

use hence_runtime::Limits;
use support::App;

const OLD_TARGET: &str = r#"{ "compilerOptions": { "target": "ES2020" } }"#;
/// The class keeps its field only under that target, and `old` is an object only in a package of type `module`.
const FILES: [(&str, &str); 8] = [
    (
        "index.ts",
        "import { query } from 'hence'; import { old } from './kind.js';
         class Row { constructor(fields: object) { Object.assign(this, fields) } }
         class User extends Row { name?: string }
         export const main = query(() => [new User({ name: 'ann' }).name, typeof old, old.plugin]);",
    ),
    ("kind.js", "export { default as old } from 'old'"),
    (
        "node_modules/old/index.js",
        "exports.__esModule = true; exports.default = () => 1; try { exports.plugin = require('plugin') } catch {}",
    ),
    ("node_modules/plugin/index.js", "module.exports = 1"),
    ("node_modules/@bases/old/tsconfig.json", OLD_TARGET),
    ("package.json", r#"{ "type": "module" }"#),
    ("tsconfig.json", r#"{ "extends": "./base.json" }"#),
    ("base.json", OLD_TARGET),
];

fn run_with(file: &str, content: &[u8]) -> Result<String, String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, content) in
        FILES.map(|(name, text)| (name, text.as_bytes())).into_iter().chain([(file, content)])
    {
        let path = folder.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }
    let (bundle, _) = hence_bundler::bundle(folder.path()).map_err(|error| error.to_string())?;
    Ok(App::load(&bundle, Limits::default()).call("main", "{}"))
}

#[test]
fn a_config_as_people_save_it_means_what_the_clean_one_does() {
    let untidy = "\u{feff}// réglages\r\n{\r\n  /* \"a\" */ \"compilerOptions\": { \"target\": \"es2020\", },\r\n}\r\n";
    for (file, content) in [
        ("tsconfig.json", untidy),
        ("base.json", untidy),
        ("tsconfig.json", r#"{ "extends": "./base" }"#),
        ("tsconfig.json", r#"{ "extends": "@bases/old" }"#),
        ("tsconfig.json", r#"{ "extends": ["./package.json", "@bases/old/tsconfig.json"] }"#),
        ("tsconfig.json", r#"{ "files": [], "references": [{ "path": "./base.json" }] }"#),
        ("tsconfig.json", r#"{ "extends": "./base", "references": [{ "path": "../absent" }] }"#),
        ("package.json", "\u{feff}{\r\n  \"type\": \"module\"\r\n}\r\n"),
        ("node_modules/plugin/package.json", "\u{feff}{}"),
    ] {
        assert_eq!(
            run_with(file, content.as_bytes()).as_deref(),
            Ok(r#"["ann","object",1]"#),
            "{file}: {content}"
        );
    }
}

#[test]
fn a_config_that_cannot_be_read_is_refused_with_its_name_and_the_cause() {
    let utf16 = Vec::from_iter(format!("\u{feff}{OLD_TARGET}").encode_utf16().flat_map(u16::to_le_bytes));
    let mut cases: Vec<(&str, &[u8], &str)> = vec![
        ("package.json", br#"{ "type": "module", }"#, "trailing comma"),
        ("package.json", b"// A comment.\n{}", "line 1"),
        ("package.json", b"", "EOF"),
        (
            "base.json",
            br#"{ "compilerOptions": { "target": "ES5", "target": "ES6" } }"#,
            "duplicate field `target`",
        ),
        (
            "base.json",
            br#"{ "compilerOptions": { "useDefineForClassFields": "false" } }"#,
            "expected a boolean",
        ),
        ("base.json", br#"{ "extends": "./absent.json" }"#, "it needs absent.json, which is missing"),
        ("tsconfig.json", br#"{ "extends": "@bases/absent" }"#, "it needs @bases/absent, which is missing"),
        ("tsconfig.json", br#"{ "extends": "./tsconfig.json" }"#, "circular"),
        ("tsconfig.json", br#"{ "files": [], "references": [{ "path": "./absent.json" }] }"#, "absent.json"),
    ];
    for file in ["tsconfig.json", "base.json", "package.json", "node_modules/plugin/package.json"] {
        cases.push((file, &utf16, "UTF-8"));
        cases.push((file, b"{ \"author\": \"Zo\xe9\" }", "UTF-8"));
        cases.push((file, b"{ \"a\": 1\n \"b\": 2 }", "line 2"));
    }
    for (file, content, cause) in cases {
        let error = run_with(file, content).expect_err(cause);
        assert!(
            error.starts_with(&format!("cannot read {file}: ")) && error.contains(cause),
            "{file}, {cause}: {error}"
        );
    }
}
