//! No call gets an id from the top level's state.

mod support;

use hence_runtime::Limits;
use support::{App, with_modules};

const COUNTER: &str = "let n = 0; export const next = () => ++n";
const GENERATORS: &[&str] = &[
    COUNTER,
    "let n = Math.random(); export const next = () => n++",
    "export const next = ((n) => () => n++)(0)",
    "let n = 0; const ids = {}; export const next = () => ids.a ??= ++n",
    "const table = new Float64Array(1); export const next = () => table[0]++",
    "const all = new Set(); export const next = () => all.add({}).size",
    "const all = new Map(); export const next = () => all.set({}, 1).size",
    "const all = []; export const next = all.push.bind(all, 1)",
    "const it = { n: 0 }; export const next = () => Object.assign(it, { n: it.n + 1 }).n",
    "class It { static #n = 0; static next = () => It.#n++ } export const next = It.next",
    "const it = [1, 2].values(); export const next = () => it.next().value",
    "const it = new Date(0); export const next = () => it.setTime(+it + 1)",
    "export const next = () => globalThis.n = (globalThis.n ?? 0) + 1",
];

/// Calls `body`, in an app that has the module `file`.
fn answer(file: &str, module: &str, top_level: &str, body: &str) -> String {
    let code = format!("{top_level}; export const main = mutation(async (ctx) => {{ {body} }})");
    App::as_deployed(&with_modules(&code, &[(file, module)]), Limits::default()).call("main", "{}")
}

#[track_caller]
fn assert_refused(answer: &str, case: &str) {
    assert!(answer.starts_with("threw: ") && answer.contains("which is fixed"), "{case}: {answer}");
}

#[test]
fn a_change_fails_its_call_even_if_it_is_caught() {
    let pattern = "const it = /./g; export const next = () => it.exec('abc')[0]";
    assert_refused(&answer("ids.js", pattern, "import { next } from 'ids.js'", "next()"), pattern);
    for generator in GENERATORS {
        for file in ["ids.js", "node_modules/ids/index.js"] {
            let top_level = format!("import {{ next }} from '{file}'; const kept = memo(() => next())");
            for body in ["try { next() } catch {}", "try { await kept.get(ctx) } catch {}"] {
                assert_refused(&answer(file, generator, &top_level, body), generator);
            }
        }
    }
}

#[test]
fn a_module_that_a_call_imports_is_fixed_once_it_has_run() {
    for generator in GENERATORS {
        assert_eq!(answer("ids.js", generator, "", "await import('ids.js')"), "null", "{generator}");
        assert_refused(&answer("ids.js", generator, "", "(await import('ids.js')).next()"), generator);
    }
}

#[test]
fn what_a_late_module_adds_to_an_earlier_one_is_fixed_too() {
    let modules =
        [("a.js", "export const all = {}"), ("b.js", "import { all } from 'a.js'; all.ids = { n: 0 }")];
    let code =
        "export const main = query(async () => (await import('b.js'), ++(await import('a.js')).all.ids.n))";
    assert_refused(
        &App::as_deployed(&with_modules(code, &modules), Limits::default()).call("main", "{}"),
        code,
    );
}

#[test]
fn the_error_names_the_file_the_variable_and_the_way_out() {
    let error = |file| answer(file, COUNTER, &format!("import {{ next }} from '{file}'"), "next()");
    assert!(error("ids.js").contains("ids.js changed `n`") && error("ids.js").contains("ctx.uuid()"));
    assert!(error("node_modules/@a/b/c.js").contains(r#""mayChangeTopLevel": ["@a/b"]"#));
}

#[test]
fn a_reviewed_package_changes_only_its_own_data_and_only_in_reviewed_functions() {
    let package = "const cache = new Map(); export const memoized = (map = cache) => map.set({}, 1).size;
        export function castPath(map) { memoized(map) }";
    let file = "node_modules/lodash/a.js";
    let top_level =
        format!("import {{ memoized, castPath }} from '{file}'; const own = {{ map: new Map() }}");
    assert_eq!(answer(file, package, &top_level, "castPath()"), "null");
    for body in ["memoized()", "castPath(own.map)"] {
        assert_refused(&answer(file, package, &top_level, body), body);
    }
}

#[test]
fn a_reviewed_package_changes_what_it_made_for_the_app_only_if_its_line_says_so() {
    let package = "const shared = { uses: 0 };
        export class Counter { state = { n: 0, shared }; next() { return ++this.state.n } use() { this.state.shared.uses++ } }
        export const make = (n) => () => n++";
    let call = |file: &str, body| {
        let top_level =
            format!("import {{ Counter, make }} from '{file}'; const it = new Counter(), next = make(0)");
        answer(file, package, &top_level, body)
    };
    for body in ["it.next()", "next()"] {
        assert_refused(&call("node_modules/moment/a.js", body), body);
        assert_eq!(call("node_modules/zod/a.js", body), "null");
    }
    assert_eq!(call("node_modules/moment/a.js", "it.use()"), "null");
}
