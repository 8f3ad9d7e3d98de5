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
    "export const next = Promise.withResolvers().resolve",
    "const key = {}, it = new WeakMap(); export const next = () => it.set(key, (it.get(key) ?? 0) + 1).get(key)",
    "export function next() { return next.n = (next.n ?? 0) + 1 }",
    "const It = function () {}; export const next = () => It.prototype.n = (It.prototype.n ?? 0) + 1",
    "export const next = () => import.meta.n = (import.meta.n ?? 0) + 1",
    "let it; (async () => { await 0; await 0; it = { n: 0 } })(); export const next = () => ++it.n",
    "let it = { n: 0 }; export const next = () => { const { n } = it; it = null; return (it = { n: n + 1 }).n }",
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
fn no_later_import_hides_a_change() {
    for generator in GENERATORS {
        let code = "export const main = query(async () => ((await import('ids.js')).next(), await import('other.js'), 1))";
        let bundle = with_modules(code, &[("ids.js", generator), ("other.js", "export let a = {}")]);
        assert_refused(&App::as_deployed(&bundle, Limits::default()).call("main", "{}"), generator);
    }
}

#[test]
fn no_call_goes_on_with_what_a_late_module_began() {
    for module in [
        "const all = (function* () { yield 1 })(); export const next = () => all.next()",
        "const all = (async function* () { yield 1 })(); export const next = () => all.next()",
        "export let next; (async () => { for (;;) await new Promise((go) => next = go) })()",
        "const it = new ArrayBuffer(1, { maxByteLength: 9 }); export const next = () => it.resize(it.byteLength + 1)",
        "const it = /./g; export const next = () => it.exec('abc')[0]",
        "const ready = (async () => { await 0; let n = 0; return () => ++n })(); export const next = async () => (await ready)()",
    ] {
        let answer = answer("ids.js", module, "", "try { await (await import('ids.js')).next() } catch {}");
        assert!(answer.starts_with("threw: ") && answer.contains("top level"), "{module}: {answer}");
    }
}

#[test]
fn a_late_module_may_set_itself_up() {
    for module in [
        "export function it() { return it.n } it.n = 7",
        "function It() {} It.prototype.n = 7; export const it = () => new It().n",
        "let n; Promise.resolve().then(() => n = 7); export const it = () => n",
        "const all = (function* () { yield 6; yield 7 })(); all.next(); await 0; const n = all.next().value; export const it = () => n",
    ] {
        assert_eq!(answer("a.js", module, "", "return (await import('a.js')).it()"), "7", "{module}");
    }
}

#[test]
fn what_a_package_has_written_to_is_still_fixed_for_the_app() {
    let package = "globalThis.settings ??= {}; export const cache = { n: 0 }, use = () => cache.used = true";
    let file = "node_modules/zod/a.js";
    for (change, is_refused) in [("", false), ("globalThis.count++", true), ("cache.n++", true)] {
        let body = format!("const {{ cache, use }} = await import('{file}'); use(); {change}; use()");
        for top_level in [String::new(), format!("import '{file}';")] {
            let answer = answer(file, package, &format!("{top_level} globalThis.count = 0"), &body);
            assert_eq!(answer.contains("which is fixed"), is_refused, "{change}: {answer}");
        }
    }
}

#[test]
fn a_write_that_leaves_nothing_changed_is_no_change() {
    let top_level = "let depth = 0; const it = { n: 1 }, set = new Set([1]), secrets = new WeakMap(), api = new URL('http://a/?b=1'),
        login = new URL('http://a/'); login.searchParams.set('c', 2)";
    for body in [
        "it.n = 1; set.add(1); depth = 0",
        "Reflect.set(set, Symbol.toStringTag, 1)",
        "it.seen = true; depth++; depth--; delete it.seen; await 0",
        "const own = {}; secrets.set(own, 1); await 0; secrets.get(own)",
        "if (api.searchParams.get('b') + login.href !== '1http://a/?c=2') throw 0",
    ] {
        assert_eq!(answer("a.js", "", top_level, body), "null", "{body}");
    }
    for body in [
        "it.n = 1; await 0; it.n++",
        "depth++; await counters.get(ctx, 'a'); depth--",
        "depth++; return counters.get(ctx, 'a').then(() => depth--)",
        "depth++; throw depth",
        "api.searchParams.append('d', 1); api.href",
        "login.href; login.searchParams.append('d', 1)",
    ] {
        assert_refused(&answer("a.js", "", top_level, body), body);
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

/// Calls `body` in an app whose top level, or else a module that the call imports, has `set_up` and these files.
fn early_and_late(files: &[(&str, &str)], set_up: &str, body: &str) -> [String; 2] {
    let module = format!("{set_up}; export const run = () => {body}");
    ["import 'a.js';", ""].map(|early| {
        let code = format!("{early} export const main = query(async () => (await import('a.js')).run())");
        let bundle = with_modules(&code, &[files, &[("a.js", &module)]].concat());
        App::as_deployed(&bundle, Limits::default()).call("main", "{}")
    })
}

#[test]
fn what_a_package_made_for_others_is_not_its_own_wherever_it_is_kept() {
    let files = [
        (
            "node_modules/moment/a.js",
            "export let last; const cache = {}; class Counter { n = 0; next() { return ++this.n } }
             export const all = {}, make = () => last = new Counter(), use = () => (cache.it ??= { uses: 0 }).uses++,
               bump = (it) => it.n = (it.n ?? 0) + 1, keep = (it) => { all.kept = it }, call = () => all.kept()",
        ),
        (
            "node_modules/ids/a.js",
            "import { make } from 'node_modules/moment/a.js'; export const theirs = make(), state = {}; make()",
        ),
    ];
    let imports = "import { all, make, use, bump, keep, call } from 'node_modules/moment/a.js';
        import { theirs, state } from 'node_modules/ids/a.js';";
    for (set_up, body) in [
        ("const it = make()", "it.next()"),
        ("all.it = make(); make()", "all.it.next()"),
        ("globalThis.it ??= make(); make()", "it.next()"),
        ("Math.it = [make()]; make()", "Math.it[0].next()"),
        ("const it = {}; keep(it)", "bump(all.kept)"),
        ("keep([].pop.bind([1, 2]))", "call()"),
        ("", "theirs.next()"),
        ("", "bump(state)"),
        ("", "bump(globalThis)"),
    ] {
        for answer in early_and_late(&files, &format!("{imports} {set_up}"), body) {
            assert_refused(&answer, body);
        }
    }
    assert_eq!(early_and_late(&files, &format!("{imports} use()"), "use()"), ["1"; 2]);
    for given in ["{}", "() => {}", "state", "make()"] {
        let set_up = format!("{imports} keep([{given}]); make()");
        assert_eq!(
            early_and_late(&files, &set_up, "bump(all.kept[0])"),
            ["1"; 2],
            "it is no longer the app's"
        );
    }
}

#[test]
fn a_reviewed_packages_settings_are_fixed_once_the_app_has_set_it_up() {
    let package =
        "let places = 20, scratch; export const Big = { div: () => (places++, scratch = --places) };
        Big.config = Big.set = function (more = 0) { return places += more }";
    let files = [("node_modules/bignumber.js/a.js", package)];
    let set_up = "import { Big } from 'node_modules/bignumber.js/a.js'; Big.config(1)";
    assert_eq!(early_and_late(&files, set_up, "[Big.div(), Big.config()]"), ["[21,21]"; 2]);
    for answer in early_and_late(&files, set_up, "[Big.div(), Big.config(1)]") {
        assert_refused(&answer, "config");
        assert!(answer.contains("Set bignumber.js up at the top level"), "{answer}");
    }
}

#[test]
fn what_a_reviewed_package_makes_in_a_call_and_keeps_is_fixed_for_other_code() {
    let package = "let made; const all = new Map(), table = {}, lazy = { later() { return this.it ??= [] } };
        export const shared = () => made ??= { n: 0, inner: [] }, use = () => (shared().inner[0] ??= { n: 0 }, ++made.n),
          cached = (key) => (all.has(key) || all.set(key, () => key), all.get(key)), fresh = () => (shared(), { n: 0 }),
          listed = (key) => table[key] ??= new Set(), later = () => lazy.later(), compile = shared, hold = (it) => { made = { it } }";
    let call = |file: &str, body| {
        let top_level =
            format!("import {{ shared, use, cached, fresh, listed, later, compile, hold }} from '{file}'");
        answer(file, package, &top_level, body)
    };
    for body in [
        "shared().n++",
        "shared().inner.push(1)",
        "use(); shared().inner[0].n++",
        "const it = cached('a'); await 0; it.n = (it.n ?? 0) + 1",
        "for (let n = 0; n < 500; n++) cached(n), listed('a' + n); listed('last').add({})",
        "later().push(1)",
    ] {
        assert_refused(&call("node_modules/zod/a.js", body), body);
    }
    for body in ["use(); use()", "fresh().n++", "const own = { n: 0 }; hold(own); own.n++", "shared().n = 0"]
    {
        assert_eq!(call("node_modules/zod/a.js", body), "null", "{body}");
    }
    assert_eq!(
        call("node_modules/json5/a.js", "shared().n++"),
        "null",
        "a parser only leaves its result behind"
    );
}

#[test]
fn the_state_of_a_closure_that_a_reviewed_package_has_asked_for_and_kept_is_fixed() {
    let package = "let last; export const hold = (it) => { last = it; return it() }, wrap = (it) => last = () => it(),
        lazy = (make) => { const it = {}; return { get: () => it.made ??= make(), run() { return this.get().next() } } }";
    let call = |state: &str, body| {
        let file = "node_modules/zod/a.js";
        let top_level = format!(
            "import {{ hold, lazy, wrap }} from '{file}'; const make = () => {{ {state} }}, it = lazy(() => ({{ next: make() }}))"
        );
        answer(file, package, &top_level, body)
    };
    for state in [
        "let n = 0; return () => ++n",
        "const it = { inner: [] }; return () => it.inner.push(1)",
        "const all = new Set(); return () => all.add({}).size",
        "const next = () => ++next.n; next.n = 0; return next",
        "const table = new Uint8Array(1); return () => ++table[0]",
        "const all = [1, 2].values(); return () => all.next().value",
    ] {
        for body in ["it.run()", "it.get().next()"] {
            assert_refused(&call(state, body), state);
        }
        assert_eq!(
            call(state, "return [hold(make()), lazy(() => ({ next: make() })).run()]"),
            "[1,1]",
            "{state}"
        );
    }
    let early = "let n = 0; return wrap(() => ++n)";
    assert_refused(&call(early, "it.run()"), early);
    assert_eq!(call("const check = () => check.errors = [1]; return check", "return it.run()"), "[1]");
    let state =
        "const least = [1]; return () => { let sum = 0; least.forEach((it) => sum += it); return { sum } }";
    assert_eq!(call(state, "it.run(); return ++it.run().sum"), "2");
}

#[test]
fn what_a_reviewed_package_only_leaves_in_a_variable_is_still_the_calls_own() {
    let file = "node_modules/zod/a.js";
    let package = "let installing; export const lazy = (make) => installing = { run: make() }";
    let top_level = format!("import {{ lazy }} from '{file}'");
    let body = "const it = lazy(() => { let n = 0; return () => ++n }); it.n = 1; return it.run()";
    assert_eq!(answer(file, package, &top_level, body), "1");
}

#[test]
#[should_panic(expected = "a bound counter: ")]
fn known_issue_a_bound_counter_that_a_reviewed_package_keeps_repeats() {
    let (file, package) =
        ("node_modules/zod/a.js", "let made; export const once = (make) => (made ??= make())()");
    let top_level =
        format!("import {{ once }} from '{file}'; class Counter {{ n = 0; next() {{ return ++this.n }} }}");
    let body = "return once(() => Counter.prototype.next.bind(new Counter()))";
    assert_refused(&answer(file, package, &top_level, body), "a bound counter");
}

#[test]
fn another_packages_object_in_such_a_closure_is_judged_as_at_the_top_level() {
    let lazy = "let made; export const once = (make) => (made ??= make())()";
    let other =
        "export class Counter { n = 0; next() { return ++this.n } } export const make = (n) => () => ++n";
    for (file, is_refused) in
        [("node_modules/moment/a.js", true), ("node_modules/tailwind-merge/a.js", false)]
    {
        for state in
            ["const it = new Counter(); return () => it.next()", "const it = make(0); return () => it()"]
        {
            let set_up = format!(
                "import {{ once }} from 'node_modules/zod/a.js'; import {{ Counter, make }} from '{file}'"
            );
            let files = [("node_modules/zod/a.js", lazy), (file, other)];
            for answer in early_and_late(&files, &set_up, &format!("once(() => {{ {state} }})")) {
                assert!(
                    if is_refused { answer.contains("which is fixed") } else { answer == "1" },
                    "{state}: {answer}"
                );
            }
        }
    }
}

#[test]
fn a_method_that_may_not_change_the_top_levels_instance_may_still_fill_a_cache() {
    let file = "node_modules/ajv/a.js";
    let package = "const cache = {}; export class Ajv { all = []; addSchema(it) { return this.all.push(cache[it] ??= it) } }";
    let top_level = format!("import {{ Ajv }} from '{file}'; const shared = new Ajv()");
    assert_eq!(answer(file, package, &top_level, "return new Ajv().addSchema('a')"), "1");
    assert_refused(&answer(file, package, &top_level, "shared.addSchema('a')"), "shared");
}

#[test]
fn a_reviewed_package_may_fill_in_what_it_was_given_but_not_count_in_it() {
    let package = "let kept; export const keep = (it) => { kept = it }, bump = () => ++kept.n, call = (name) => kept[name](),
        fill = () => { kept.n++; kept.compiled ??= 1; kept.errors = null; kept.n-- }";
    let files = [("node_modules/moment/a.js", package)];
    let call = |given, body| {
        let set_up = format!("import {{ keep, bump, call, fill }} from '{}'; keep({given})", files[0].0);
        early_and_late(&files, &set_up, body)
    };
    for (given, body) in
        [("{ n: 0 }", "bump()"), ("[1, 2]", "call('pop')"), ("[1, 2].values()", "call('next')")]
    {
        call(given, body).iter().for_each(|answer| assert_refused(answer, body));
    }
    assert_eq!(call("{ n: 0 }", "fill()"), ["null"; 2]);
}

#[test]
fn what_a_url_makes_on_first_use_is_as_fixed_as_the_url() {
    let (file, package) = ("node_modules/zod/a.js", "export const read = (url) => url.searchParams.get('b')");
    let top_level = format!(
        "import {{ read }} from '{file}'; const api = new URL('http://a/?b=1'), counts = new WeakMap()"
    );
    for first_use in ["", "read(api);", "api.searchParams; await 0;"] {
        let call = |body| {
            answer(file, package, &top_level, &format!("{first_use} const it = api.searchParams; {body}"))
        };
        for body in ["it.n = (it.n ?? 0) + 1", "Object.setPrototypeOf(it, { n: 1 })", "counts.set(it, 1)"] {
            assert_refused(&call(body), body);
        }
        let body = "const own = new URL(api); own.searchParams.n = 1; own.searchParams.set('c', 2);
            return [...it, new URLSearchParams(it).size, own.search].join()";
        assert_eq!(call(body), r#""b,1,1,?b=1&c=2""#);
    }
}

#[test]
fn a_weak_map_cannot_count_under_an_object_that_a_reviewed_package_keeps() {
    let (file, package) = ("node_modules/zod/a.js", "let made; export const shared = () => made ??= {}");
    let top_level = format!("import {{ shared }} from '{file}'; const counts = new WeakMap()");
    let body = "counts.set(shared(), (counts.get(shared()) ?? 0) + 1)";
    assert_refused(&answer(file, package, &top_level, body), body);
}

#[test]
#[should_panic(expected = "cache.size: ")]
fn known_issue_the_size_of_a_reviewed_packages_cache_repeats() {
    let file = "node_modules/mustache/a.js";
    let package = "export const cache = new Map(), parse = (text) => cache.set(text, [text])";
    let top_level = format!("import {{ cache, parse }} from '{file}'");
    assert_refused(&answer(file, package, &top_level, "parse(ctx.uuid()); return cache.size"), "cache.size");
}

#[test]
#[should_panic(expected = "name(): ")]
fn known_issue_the_names_of_a_compiler_that_no_mend_fits_repeat() {
    let (file, package) =
        ("node_modules/arktype/a.js", "let count = 0; export const name = () => `type${++count}`");
    let top_level = format!("import {{ name }} from '{file}'");
    assert_refused(&answer(file, package, &top_level, "return name()"), "name()");
}
