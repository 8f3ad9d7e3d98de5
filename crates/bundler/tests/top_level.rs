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

const TOOLS: &str = "const seen = new Map();
    export const bump = (it) => ++it.n, push = (list) => list.push(1), call = (f) => f(), own = () => seen.set({}, 1).size;
    export let kept; export const keep = (it) => kept = it, bumpKept = () => bump(kept), make = (n) => () => ++n, plain = () => ({ n: 0, a: 1, b: 2, c: 3 });
    export class Counter { n = 0; next() { return ++this.n } }";

/// Runs `step` in a file that begins with `top_level`, which the app imports, imports in the call, and requires in the call.
fn with_tools(entry: &str, top_level: &str, step: &str) -> [String; 3] {
    let config = format!(r#"{{ "hence": {{ "mayChangeTopLevel": ["{entry}"] }} }}"#);
    let names = "{ bump, push, call, own, keep, bumpKept, make, plain, Counter }";
    let module = format!("import {names} from 'tools'; {top_level}; export const step = () => {step}");
    let script = format!("const {names} = require('tools'); {top_level}; exports.step = () => {step}");
    [
        "import { step } from './a.js'; export const main = query(() => step())",
        "export const main = query(async () => (await import('./a.js')).step())",
        "import late from './late.cjs'; export const main = query(() => late())",
    ]
    .map(|main| {
        let index = format!("import {{ query }} from 'hence'; {main}");
        let files = [("index.ts", &*index), ("a.js", &module), ("a.cjs", &script), ("package.json", &config)];
        let bundle = bundle(
            &[
                &files[..],
                &[
                    ("node_modules/tools/index.js", TOOLS),
                    ("late.cjs", "module.exports = () => require('./a.cjs').step()"),
                ],
            ]
            .concat(),
        )
        .unwrap();
        App::load(&bundle, Default::default()).call("main", "{}")
    })
}

#[test]
fn no_entry_lets_a_package_change_the_apps_own_data() {
    for entry in ["tools", "tools +instances"] {
        for (top_level, step) in [
            ("const it = { n: 0 }", "bump(it)"),
            ("const it = { n: 0 }; keep(it)", "bump(it)"),
            ("const it = JSON.parse('[{\"n\":0}]')", "bump(it[0])"),
            ("const it = new (class { n = 0 })", "bump(it)"),
            ("const get = ((it) => () => it)({ n: 0 })", "bump(get())"),
            ("globalThis.it = { n: 0 }", "bump(globalThis.it)"),
            ("const it = new Proxy({ n: 0 }, {})", "bump(it)"),
            ("const next = bump.bind(null, { n: 0, a: 1, b: 2, c: 3 })", "next()"),
            ("const it = []", "push(it)"),
            ("const it = [], add = it.push.bind(it, 1)", "call(add)"),
            ("let n = 0", "call(() => ++n)"),
            ("let n = 0", "++n"),
            ("const it = [1].values(), next = it.next.bind(it)", "call(next)"),
        ] {
            let answers = with_tools(entry, top_level, step);
            let is_refused = |it: &String| it.contains("which is fixed") && !it.contains("mayChange");
            assert!(answers.iter().all(is_refused), "{top_level}: {answers:#?}");
        }
        assert!(with_tools(entry, "keep({ n: 0 })", "bumpKept()")[0].contains("which is fixed"));
        assert_eq!(with_tools(entry, "", "own() + bump({ n: 0 })"), ["2"; 3]);
    }
}

#[test]
fn a_package_changes_what_it_made_for_the_app_only_if_its_entry_says_so() {
    for (top_level, step) in [("const next = make(0)", "next()"), ("const it = new Counter()", "it.next()")] {
        for answer in with_tools("tools", top_level, step) {
            assert!(answer.contains(r#"["tools +instances"]"#), "{top_level}: {answer}");
        }
        assert_eq!(with_tools("tools +instances", top_level, step), ["1"; 3]);
    }
    assert!(
        with_tools("tools", "const it = plain()", "bump(it)").iter().all(|it| it.contains("which is fixed"))
    );
    assert_eq!(with_tools("tools +instances", "const it = plain()", "bump(it)"), ["1"; 3]);
}

#[test]
fn a_file_that_a_call_requires_sets_itself_up_and_is_then_fixed() {
    let call = |file: &str, step: &str| {
        let index = "import { query } from 'hence'; import late from './late.cjs'; export const main = query(() => late())";
        let late = format!("module.exports = () => {{ const it = require('./a.cjs'); {step} }}");
        let files = [("index.ts", index), ("late.cjs", &late), ("a.cjs", file), ("b.cjs", "exports.b = {}")];
        App::load(&bundle(&files).unwrap(), Default::default()).call("main", "{}")
    };
    let file = "let n = 0; function f() {} f.a = 1; exports.next = () => ++n; Promise.resolve().then(() => exports.state = { n })";
    assert_eq!(call(file, "return it.state"), r#"{"n":0}"#);
    for step in ["it.state.n++", "it.next(); require('./b.cjs')", "it.n = 1"] {
        assert!(call(file, step).contains("which is fixed"), "{step}");
    }
}

#[test]
fn a_list_that_is_malformed_or_would_repeat_ids_fails_the_deploy() {
    for list in
        [r#""sums""#, r#"[""]"#, r#"["lodash"]"#, r#"["bson"]"#, r#"["bson +instances"]"#, r#"["sums +all"]"#]
    {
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

#[test]
fn the_check_names_a_direct_change_just_if_its_call_is_refused() {
    let top_level = r"let user; const seen = new Set(), WORD = /\w+/g, MADE = new RegExp('a', 'y'), PLAIN = /a/, settings = {},
        rooms = new Map([['a', [2, 1]]]), day = new Date(0), likes = counter('likes'), news = feed('news', { keep: 1 }), url = new URL('http://a/');";
    for (more, body) in [
        ("", "[...'ab'].forEach((c) => seen.add(c))"),
        ("", "WORD.test('a')"),
        ("", "MADE.exec('a')"),
        ("", "[PLAIN.test('a'), 'a'.replace(WORD, '')]"),
        ("", "Object.assign(settings, { debug: true })"),
        ("", "Object.assign({}, settings)"),
        ("", "rooms.get('a')?.push(1)"),
        ("", "rooms.get('a').slice().sort()"),
        ("", "day.setUTCDate(5)"),
        ("", "url.searchParams.append('a', 1)"),
        ("", "({ user } = { user: 'ada' })"),
        ("", "({ a: settings.a = 1 } = {})"),
        ("", "{ for (user of [1]); }"),
        ("", "[likes.add(it, 'a', 1), news.append(it, 'a', 1)]"),
        ("const next = (function () { var k = 0; return function () { return ++k } }());", "next()"),
        ("(function () { user = 1 }).call(null);", "user"),
    ] {
        let index = format!(
            "import {{ counter, feed, mutation }} from 'hence'; {top_level} {more} export const main = mutation((it) => {body})"
        );
        let bundle = bundle(&[("index.ts", &index)]).unwrap();
        let is_refused = App::load(&bundle, Default::default()).call("main", "{}").contains("which is fixed");
        assert_eq!(!hence_bundler::changes(&bundle).places.is_empty(), is_refused, "{body}");
    }
}

#[test]
fn the_numbers_in_a_packages_names_differ_between_calls_and_agree_between_top_levels() {
    let package = "var sym = 0; exports.name = function () { return 'hole_' + sym++; }";
    let index = "import { index, mutation, register } from 'hence'; import { name } from 'nunjucks';
        const first = name(), posts = register('posts');
        index('all', posts, () => [{ in: first, by: typeof name() }]);
        export const main = mutation((ctx) => (posts.put(ctx, 'id', 1), [first, name(), name()]))";
    let bundle = bundle(&[("index.ts", index), ("node_modules/nunjucks/index.js", package)]).unwrap();
    let mut app = App::load(&bundle, Default::default());
    let names = (0..20).flat_map(|_| serde_json::from_str::<Vec<String>>(&app.call("main", "{}")).unwrap());
    let names = std::collections::BTreeSet::from_iter(names);
    assert!(names.len() == 41 && names.contains("hole_0"), "{names:?}");
}

/// A literal is made from a template, and may lie where the package has just freed an object of its own.
#[test]
fn a_calls_literal_is_never_taken_for_a_reviewed_packages_object() {
    let package = "let last; exports.hold = (it) => { last = it }; exports.churn = () => Array.from('abcdefgh', () => Object.create(null)).length";
    let index = "import { query } from 'hence'; import { churn, hold } from 'zod';
        export const main = query(() => { for (let n = 0; n < 20; n++) { churn(); const own = { n, a: 1, b: 2, c: 3 }; hold(own); own.n++ } })";
    let bundle = bundle(&[("index.ts", index), ("node_modules/zod/index.js", package)]).unwrap();
    assert_eq!(App::load(&bundle, Default::default()).call("main", "{}"), "null");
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

/// What a line of `calls.txt` answers to 50 calls, or the error of the first that fails. Whether it fails must be the same
/// if the call imports its file.
fn sample_calls(line: [&str; 3], allowed: &[String]) -> Result<Vec<String>, String> {
    let answers = sample_calls_of(line, allowed, "import './sample.js';", 50);
    let late = sample_calls_of(line, allowed, "", 1);
    assert_eq!(answers.is_ok(), late.is_ok(), "{line:?}: {late:?}");
    answers
}

fn sample_calls_of(
    [name, top_level, call]: [&str; 3],
    allowed: &[String],
    early_import: &str,
    count: usize,
) -> Result<Vec<String>, String> {
    let folder = tempfile::tempdir_in(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/popular")).unwrap();
    let sample = format!(
        r"import * as N from '{name}';
        const M = Reflect.get(N, 'default') ?? N, t = [{top_level}][0];
        export const run = async (name) => {{
          const o = {{ name, a: {{ b: [1] }} }}, s = 'Hello wörld ' + name, h = '<p a=1>x &amp; é<script>1</script></p>';
          const md = '# a\n\n*b* **c** [d](http://e.co) `f` http://g.co\n\n- h\n- i';
          return JSON.stringify({call});
        }};"
    );
    let index = format!(
        "import {{ query }} from 'hence'; {early_import}
        export const main = query(async (ctx, name) => (await import('./sample.js')).run(name));"
    );
    std::fs::write(folder.path().join("sample.js"), sample).unwrap();
    std::fs::write(folder.path().join("index.js"), index).unwrap();
    let config = serde_json::json!({ "hence": { "mayChangeTopLevel": allowed } });
    std::fs::write(folder.path().join("package.json"), config.to_string()).unwrap();
    let mut app = App::load(&hence_bundler::bundle(folder.path()).unwrap().0, Default::default());
    let answers = (0..count).map(|_| app.call("main", r#""ada""#));
    answers.map(|answer| if answer.starts_with("threw: ") { Err(answer) } else { Ok(answer) }).collect()
}

#[test]
#[ignore = "scripts/survey-packages installs them, and runs this"]
fn popular_packages_need_no_set_up_or_the_line_that_the_error_gives() {
    let lines = Vec::from_iter(include_str!("popular/calls.txt").lines().skip(1));
    let mut set_up = 0;
    for line in &lines {
        let parts: [&str; 3] = Vec::from_iter(line.splitn(3, '|')).try_into().unwrap();
        // The error asks for the package, and then perhaps for its instances.
        let mut allowed = Vec::new();
        let answers = loop {
            let error = match sample_calls(parts, &allowed) {
                Ok(answers) => break answers,
                Err(error) => error,
            };
            let named = error.split_once("[\"").and_then(|(_, rest)| rest.split('"').next()).expect(&error);
            println!("{} needs {named:?}", parts[0]);
            assert!(allowed.iter().all(|it| it != named), "{error}");
            allowed.push(named.into());
        };
        set_up += usize::from(!allowed.is_empty());
        let distinct = std::collections::BTreeSet::from_iter(&answers).len();
        assert!(!ID_MAKERS.contains(&parts[0]) || distinct == answers.len(), "{line}");
    }
    println!("{} of {} need no set-up", lines.len() - set_up, lines.len());
    assert!(set_up * 20 <= lines.len());
}

#[test]
#[ignore = "scripts/survey-packages installs them, and runs this"]
fn further_uses_of_listed_packages_need_no_set_up() {
    for line in include_str!("popular/uses.txt").lines().skip(1) {
        let parts = Vec::from_iter(line.splitn(3, '|')).try_into().unwrap();
        assert_eq!(sample_calls(parts, &[]).err(), None, "{line}");
    }
}

#[test]
#[ignore = "scripts/survey-packages installs them, and runs this"]
fn no_counter_of_a_package_that_needs_no_set_up_gives_one_value_twice() {
    let mut repeating = Vec::new();
    for line in include_str!("popular/counters.txt").lines().filter(|line| !line.starts_with('#')) {
        match sample_calls(Vec::from_iter(line.splitn(3, '|')).try_into().unwrap(), &[]) {
            Ok(answers) if std::collections::BTreeSet::from_iter(&answers).len() == answers.len() => {}
            Ok(answers) => repeating.push(format!("{line} gives {} again", answers[0])),
            Err(error) => assert!(error.contains("which is fixed"), "{line}: {error}"),
        }
    }
    assert!(repeating.is_empty(), "{repeating:#?}");
}
