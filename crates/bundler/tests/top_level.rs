//! What the bundler does about code that changes the top level.

#[path = "../../runtime/tests/support/mod.rs"]
mod support;

use hence_wire::message::invoke::Bundle;
use support::App;

fn bundle(files: &[(&str, &str)]) -> Result<Bundle, String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let path = folder.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
    }
    hence_bundler::bundle(folder.path()).map(|(bundle, _)| bundle).map_err(|error| error.to_string())
}

const PACKAGE: (&str, &str) =
    ("node_modules/sums/index.js", "let last; exports.sum = (a, b) => last = a + b");
const INDEX: (&str, &str) = (
    "index.ts",
    "import { query } from 'hence'; import { sum } from 'sums'; export const main = query(() => sum(1, 2))",
);

#[test]
fn the_line_that_the_error_gives_lets_a_package_change_its_top_level() {
    let call = |bundle: Bundle| App::load(&bundle, Default::default()).call("main", "{}");
    let error = call(bundle(&[INDEX, PACKAGE]).unwrap());
    let line = &error[error.find(r#""hence""#).unwrap()..=error.rfind('}').unwrap()];
    let allowed = bundle(&[INDEX, PACKAGE, ("package.json", &format!("{{ {line} }}"))]).unwrap();
    assert!(hence_bundler::changes(&allowed).packages.is_empty());
    assert_eq!(call(allowed), "3");
}

#[test]
fn a_list_that_is_malformed_or_would_repeat_ids_fails_the_deploy() {
    for list in [r#""sums""#, r#"[""]"#, r#"["lodash"]"#, r#"["bson"]"#] {
        let config = format!(r#"{{ "hence": {{ "mayChangeTopLevel": {list} }} }}"#);
        let error = bundle(&[INDEX, PACKAGE, ("package.json", &config)]).unwrap_err();
        assert!(error.contains("mayChangeTopLevel"), "{list}: {error}");
    }
}

#[test]
fn changes_are_found_in_deployed_code_without_a_call() {
    let index = "import { counter, mutation } from 'hence'; import { sum } from 'sums'; import './old.cjs';
        const likes = counter('likes'), names: string[] = [], ids: any = {};
        let count = 0;
        names.push('loading');
        const next = (() => { let n = 0; n++; return () => ++n
        })();
        export const main = mutation((ctx, { name }) => {
            const own = [names[count]]; own.push(name); likes.add(ctx, name, sum(1, next()));
            ids[name] ??= ++count;
            return names.sort();
        })";
    let old = ("old.cjs", "let seen = 0; seen++;\nexports.see = () => seen++");
    let found = hence_bundler::changes(&bundle(&[("index.ts", index), old, PACKAGE]).unwrap());
    let expected =
        r#"{"index.ts": {(5, "n"), (9, "count"), (9, "ids"), (10, "names")}, "old.cjs": {(2, "seen")}}"#;
    assert_eq!(format!("{:?}", found.places), expected);
    assert_eq!(Vec::from_iter(found.packages), ["sums"]);
}

/// Their sample calls must not give one value twice.
const ID_MAKERS: [&str; 9] = [
    "uuid",
    "nanoid",
    "ulid",
    "bson",
    "@paralleldrive/cuid2",
    "@faker-js/faker",
    "chance",
    "short-uuid",
    "uuidv7",
];

/// What a line of `calls.txt` answers to 50 calls, or the error of the first that fails.
fn sample_calls([name, top_level, call]: [&str; 3], allowed: &[String]) -> Result<Vec<String>, String> {
    let folder = tempfile::tempdir_in(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/popular")).unwrap();
    let index = format!(
        r"import {{ query }} from 'hence'; import * as N from '{name}';
        const M = Reflect.get(N, 'default') ?? N, t = [{top_level}][0];
        export const main = query(async (ctx, name) => {{
          const o = {{ name, a: {{ b: [1] }} }}, s = 'Hello wörld ' + name, h = '<p a=1>x &amp; é<script>1</script></p>';
          const md = '# a\n\n*b* **c** [d](http://e.co) `f` http://g.co\n\n- h\n- i';
          return JSON.stringify({call});
        }});"
    );
    std::fs::write(folder.path().join("index.js"), index).unwrap();
    let config = serde_json::json!({ "hence": { "mayChangeTopLevel": allowed } });
    std::fs::write(folder.path().join("package.json"), config.to_string()).unwrap();
    let mut app = App::load(&hence_bundler::bundle(folder.path()).unwrap().0, Default::default());
    let answers = (0..50).map(|_| app.call("main", r#""ada""#));
    answers.map(|answer| if answer.starts_with("threw: ") { Err(answer) } else { Ok(answer) }).collect()
}

#[test]
#[ignore = "scripts/survey-packages installs them, and runs this"]
fn popular_packages_need_no_set_up_or_the_line_that_the_error_gives() {
    let lines = Vec::from_iter(include_str!("popular/calls.txt").lines().skip(1));
    let mut set_up = 0;
    for line in &lines {
        let parts: [&str; 3] = Vec::from_iter(line.splitn(3, '|')).try_into().unwrap();
        let answers = sample_calls(parts, &[]).unwrap_or_else(|error| {
            println!("{} needs a line: {error}", parts[0]);
            set_up += 1;
            let named = error.split_once("[\"").and_then(|(_, rest)| rest.split('"').next());
            sample_calls(parts, &[named.expect(&error).into()]).unwrap()
        });
        let distinct = std::collections::BTreeSet::from_iter(&answers).len();
        assert!(!ID_MAKERS.contains(&parts[0]) || distinct == answers.len(), "{line}");
    }
    println!("{} of {} need no set-up", lines.len() - set_up, lines.len());
    assert!(set_up * 20 <= lines.len());
}
