//! Memoized queries. The rules that need snapshots, references or deploys are the simulation's to test.

mod support;

use std::time::Duration;

use runtime::{Limits, Step};
use support::{App, Memoizer, bundle};
use wire::message::invoke::{Bundle, Outcome};

const CARDS: &str = "
    const card = memo(async (ctx, id) => {
        console.log(id);
        const [post, likes] = await Promise.all([registers.get(ctx, id), counters.get(ctx, id)]);
        return { id, likes, parent: post?.parent ? await registers.get(ctx, post.parent) : null };
    });
    const total = memo(async (ctx, ids) => (await card.getMany(ctx, ids)).reduce((sum, it) => sum + it.likes, 0));
    export const cards = query((ctx, ids) => card.getMany(ctx, ids));
    export const sum = query((ctx, ids) => total.get(ctx, ids));
    export const like = mutation((ctx, id) => counters.add(ctx, id, 1));
    export const put = mutation((ctx, [id, post]) => registers.put(ctx, id, post));";

/// What was logged since the last look, which is one line for each run.
fn runs(app: &mut App) -> String {
    app.host.logs.drain(..).map(|line| line.replace("log: ", "")).collect::<Vec<_>>().join(" ")
}

/// An app with one memo, `it`, and one mutation, `main`.
fn with_memo(memo: &str, main: &str) -> App {
    App::new(&format!("const it = memo({memo}); {}", support::with_main(main)))
}

#[test]
fn a_memo_runs_again_only_when_what_it_read_has_changed() {
    let mut app = App::new(CARDS);
    app.call("put", r#"["b", {"parent": "p"}]"#);
    app.call("put", r#"["p", 1]"#);
    let first = app.call("cards", r#"["a", "b"]"#);
    assert_eq!(first, r#"[{"id":"a","likes":0,"parent":null},{"id":"b","likes":0,"parent":1}]"#);
    assert_eq!(runs(&mut app), "a b");

    app.call("like", r#""other""#);
    assert_eq!((app.call("cards", r#"["a", "b"]"#), runs(&mut app)), (first.clone(), String::new()));
    app.call("put", r#"["p", 2]"#);
    assert_eq!((app.call("cards", r#"["a", "b"]"#), runs(&mut app)), (first.replace('1', "2"), "b".into()));
}

#[test]
fn a_memo_depends_on_what_nested_ones_read_whether_or_not_they_ran() {
    let mut app = App::new(CARDS);
    app.call("cards", r#"["a"]"#);
    assert_eq!(app.call("sum", r#"["a", "b"]"#), "0");
    for (id, sum) in [("a", "1"), ("b", "2")] {
        runs(&mut app);
        app.call("like", &format!("{id:?}"));
        assert_eq!((app.call("sum", r#"["a", "b"]"#), runs(&mut app)), (sum.into(), id.into()));
    }
}

#[test]
fn the_misses_of_many_runs_travel_together() {
    let mut app = App::new(CARDS);
    let ids: Vec<_> = (0..100).map(|id| id.to_string()).collect();
    ids.iter().for_each(|id| drop(app.call("put", &format!(r#"["{id}", {{"parent": "p{id}"}}]"#))));
    app.call("like", r#""7""#);
    app.host.cached = Some(Default::default());
    assert_eq!(app.call("sum", &format!("{ids:?}")), "1");
    assert_eq!((app.host.rounds, app.host.logs.len()), (2, 100));
}

#[test]
fn a_result_that_used_time_or_chance_is_not_kept() {
    for source in ["ctx.now()", "ctx.uuid()", "Math.random()", "Date.now()", "new Date()", "Date()"] {
        for is_cold in [false, true] {
            let mut app = App::new(&format!(
                "const inner = memo(async (ctx, id) => {{ await counters.get(ctx, id); if (id === 'b') {source}; console.log(id) }});
                 const outer = memo((ctx) => inner.getMany(ctx, ['a', 'b']));
                 export const main = query(async (ctx) => {{ const got = outer.get(ctx); {source}; await got; {source} }});"
            ));
            app.host.cached = is_cold.then(Default::default);
            assert_eq!([app.call("main", "{}"), app.call("main", "{}")], ["null", "null"]);
            assert_eq!(runs(&mut app), "a b b", "{source}");
        }
    }
    let mut app = with_memo("() => { console.log('ran'); return new Date(0) }", "return it.get(ctx)");
    assert_eq!(app.call("main", "{}"), app.call("main", "{}"));
    assert_eq!(runs(&mut app), "ran");
}

#[test]
fn a_result_is_good_only_while_all_that_memos_can_reach_is_the_same() {
    for (state, write, read) in [
        ("const s = { a: [{}] }", "s.a[0].who = who", "s.a[0].who"),
        ("const s = []", "s.push(who)", "s.at(-1)"),
        ("const s = {}", "for (const k in s) delete s[k]; s['k' + who] = 0", "+Object.keys(s)[0].slice(1)"),
        ("const s = new Map", "s.set(0, who)", "s.get(0)"),
        ("const s = new WeakMap, k = {}; s.set(k, {})", "s.get(k).who = who", "s.get(k).who"),
        ("const s = new Int32Array(1)", "s[0] = who", "s[0]"),
        ("const s = new Date(0)", "s.setTime(who)", "+s"),
        ("const s = /a/g", "s.lastIndex = who", "s.lastIndex"),
        (
            "const s = Object.freeze(new class { #a; set(a) { this.#a = a } get() { return this.#a } })",
            "s.set(who)",
            "s.get()",
        ),
        ("const s = Object.freeze({ a: {} })", "s.a.who = who", "s.a.who"),
        ("function F() {}", "F.prototype.who = who", "new F().who"),
        ("const t = {}, s = new Proxy(t, {})", "t.who = who", "s.who"),
        ("const s = {}", "let own = 0; s.get ??= () => own; (s.set ??= (it) => own = it)(who)", "s.get()"),
        ("const s = function* () { for (let n = 1; ; n++) yield n }()", "", "s.next().value"),
        ("const s = { n: 0 }", "", "++s.n"),
        ("const s = {}, inner = memo(() => s.who)", "s.who = who", "inner.get(ctx)"),
        ("", "globalThis.s = who", "s"),
        ("", "(globalThis.s ??= {}).who = who", "globalThis.s.who"),
    ] {
        let mut app = App::new(&format!(
            "{state}; const it = memo((ctx) => {read});
             export const view = query((ctx, who) => {{ {write}; return it.get(ctx) }});"
        ));
        for who in (1..300).map(|who| who.to_string()) {
            assert_eq!(app.call("view", &who), who, "{read}");
        }
    }
}

#[test]
fn a_result_follows_changes_to_what_its_code_does_not_name() {
    for (state, write, read) in [
        ("", "Array.prototype.who = who", "[].who"),
        ("", "Array.prototype[0] = who", "[][0]"),
        ("", "String.prototype.trim = () => who", "''.trim()"),
        ("", "String.prototype['tr' + 'im'] = () => who", "''.trim()"),
        ("", "Object.defineProperty(Number.prototype, 'toFixed', { value: () => who })", "1..toFixed()"),
        ("", "who == 2 && delete String.prototype.at", "''.at ? 1 : 2"),
        ("", "who == 2 && Object.preventExtensions(Math.max)", "Object.isExtensible(Math.max) ? 1 : 2"),
        ("", "Object.setPrototypeOf(RegExp.prototype, { who })", "/a/.who"),
        ("", "Object.getPrototypeOf(ctx).who = who", "ctx.who"),
        ("", "counters.get.who = who", "counters.get.who"),
        ("const s = {}; String.prototype.who = () => s.who", "s.who = who", "''.who()"),
        ("", "globalThis.s = who", "eval('s')"),
        ("", "globalThis.s = who", "(0, eval)('s')"),
        ("", "globalThis.s = who", "(() => {}).constructor('return this.s')()"),
        ("", "Object.setPrototypeOf(globalThis, { s: who })", "s"),
        (
            "globalThis.s = 0; const f = Function('return delete s ? (s = 0) + 1 : 2')",
            "who == 2 && Object.defineProperty(globalThis, 's', { configurable: false })",
            "f()",
        ),
        (
            "globalThis.s = 0; const f = Function('s = 1; const seen = s; s = 0; return 2 - seen')",
            "who == 2 && Object.defineProperty(globalThis, 's', { writable: false })",
            "f()",
        ),
        (
            "const f = Function('s = 1; const seen = typeof s; delete s; return seen == `number` ? 1 : 2')",
            "who == 2 && Object.preventExtensions(globalThis)",
            "{ try { return f() } catch { return 2 } }",
        ),
        ("Object.prototype.__defineGetter__('s', function () { return this.t })", "globalThis.t = who", "s"),
        ("const s = new DisposableStack", "who == 2 && s.dispose()", "1 + s.disposed"),
        ("const s = /a/", "s.compile(who)", "+s.source"),
        (
            "const s = { a: 0 }",
            "Object.defineProperty(s, 'a', { enumerable: who == 2 })",
            "1 + Object.keys(s).length",
        ),
        ("const s = { set a(_) {} }", "s.__defineSetter__('a', (it) => it.push(who))", "(s.a = [])[0]"),
        (
            "const s = Proxy.revocable({}, {})",
            "who == 2 && s.revoke()",
            "{ try { return s.proxy.a ?? 1 } catch { return 2 } }",
        ),
    ] {
        let mut app = App::new(&format!(
            "{state}; const it = memo((ctx) => {read});
             export const view = query((ctx, who) => {{ {write}; return it.get(ctx) }});"
        ));
        assert_eq!(["1", "2"].map(|who| app.call("view", who)), ["1", "2"], "{write}; {read}");
    }
}

#[test]
fn a_memo_sees_nothing_of_its_callers_stack() {
    let mut app = App::new(
        "const it = memo(function body() { return new Error().stack });
         export const view = query(function caller(ctx) { return [it.get(ctx)][0] });",
    );
    let stack = app.call("view", "{}");
    assert!(stack.contains("body") && !stack.contains("caller"), "{stack}");
}

#[test]
fn a_change_to_any_built_in_has_a_memo_run_again() {
    let code = "const it = memo(() => console.log('ran'));
        export const change = query(async (ctx, first) => {
            const made = [ctx, function* () {}, async () => {}, async function* () {}, [].values(), ''[Symbol.iterator](),
                new Map().keys(), new Set().keys(), 'a'.matchAll(/a/g), [].values().drop(0), Iterator.from({})];
            const all = new Set([globalThis, ...made.map(Object.getPrototypeOf)]);
            for (const one of all) {
                const properties = Reflect.ownKeys(one).map((key) => Object.getOwnPropertyDescriptor(one, key));
                const parts = [Object.getPrototypeOf(one), ...properties.flatMap(Object.values)];
                parts.filter((part) => Object(part) === part).forEach((part) => all.add(part));
            }
            const some = [...all].slice(1).filter(Object.isExtensible).slice(first, first + 100);
            await it.get(ctx);
            for (const one of some) Object.defineProperty(one, Symbol(), {}), await it.get(ctx);
            return some.length;
        });";
    let mut total = 0;
    loop {
        let mut app = App::new(code);
        let count: usize = app.call("change", &total.to_string()).parse().unwrap();
        assert_eq!(app.host.logs.len(), 1 + count, "after {total}");
        total += count;
        if count == 0 {
            break assert!(total > 500);
        }
    }
}

#[test]
fn results_are_kept_beside_polyfills_and_built_ins_that_are_put_back() {
    let mut app = App::new(
        "Array.prototype.last = new Function('it', 'return it.at(-1)'); Object.hasOwn = () => true;
         const it = memo(() => { console.log('ran'); return [].last([7]) });
         export const view = query((ctx) => { const { max } = Math; Math.max = 0; Math.max = max; return it.get(ctx) });",
    );
    (0..10).for_each(|_| assert_eq!(app.call("view", "{}"), "7"));
    assert_eq!(runs(&mut app), "ran");
}

#[test]
fn a_result_is_not_kept_if_the_state_changed_while_its_run_waited() {
    let mut app = App::new(
        "const s = { who: 1 }, it = memo(async (ctx) => { await counters.get(ctx, 'a'); return s.who });
         export const view = query((ctx) => it.get(ctx)), become = query((ctx, who) => s.who = who);",
    );
    app.host.cached = Some(Default::default());
    let (call, step) = app.start("view", "{}");
    app.start("become", "2");
    app.finish(call, step);
    app.call("become", "1");
    assert_eq!(app.call("view", "{}"), "1");
}

#[test]
fn results_are_kept_beside_caches_frozen_tables_and_state_that_no_memo_reaches() {
    let mut app = App::new(
        "const cache = new Map, calls = [];
         const table = Object.freeze(Array.from({ length: 6e4 }, (_, n) => Object.freeze({ n })));
         const it = memo(() => { console.log('ran'); return cache.get(0) ?? cache.set(0, table[7].n).get(0) });
         export const view = query((ctx) => { globalThis.last = calls.push(0); return it.get(ctx) });",
    );
    (0..10).for_each(|_| assert_eq!(app.call("view", "{}"), "7"));
    assert_eq!(runs(&mut app), "ran ran");
}

const FIBONACCI: &str = "
    const fib = memo(async (ctx, n) => n < 2 ? s[n] : await fib.get(ctx, n - 1) + await fib.get(ctx, n - 2));
    export const view = query((ctx, [who, n]) => { s[2] = who; return fib.get(ctx, n) });";

/// Unless results are kept, it takes millions of runs.
#[test]
fn a_call_breaks_no_limit_because_a_shared_engine_has_stopped_watching() {
    for (values, earlier_calls) in [(3, 300), (60_000, 0)] {
        let code = format!("const s = Array.from({{ length: {values} }}, (_, n) => n); {FIBONACCI}");
        let mut app = App::new(&code);
        (0..earlier_calls).for_each(|who| assert_eq!(app.call("view", &format!("[{who}, 1]")), "1"));
        let (call, step) = app.start("view", "[-1, 32]");
        assert_eq!((step, app.runtime.take_evicted()), (Step::Waiting, vec![call]));
        let step = app.runtime.start(call, "view", "[-1, 32]", &mut app.host);
        assert_eq!(app.finish(call, step), Outcome::Returned("2178309".into()));
    }
}

#[test]
fn a_call_is_not_billed_for_watching_and_yet_an_endless_one_ends() {
    let code = "const table = Array(45_000).fill(1), it = memo(() => table[0]);
        export const sum = query(async (ctx, n) => { let sum = 0; while (n--) sum += await it.get(ctx); return sum });";
    let mut app = App::load(&bundle(code), Limits { cpu: Duration::from_millis(300), ..Limits::default() });
    assert_eq!(app.call("sum", "10000"), "10000");
    assert!(app.call("sum", "-1").contains("of CPU time"));
}

#[test]
fn a_call_is_not_billed_for_a_list_of_more_than_can_be_watched() {
    let code = "const s = [], it = memo(() => s.length);
        export const view = query((ctx) => { while (s.length < 6e5) s.push(0); return it.get(ctx) });";
    let mut app = App::load(&bundle(code), Limits { memory_bytes: 12 << 20, ..Limits::default() });
    assert_eq!(app.call("view", "{}"), "600000");
}

#[test]
fn an_error_is_not_kept_and_the_first_argument_s_is_thrown() {
    let body = "async (ctx, id) => { if (id === 'slow') await counters.get(ctx, id); console.log(id); throw Error(id) }";
    let mut app =
        with_memo(body, "return it.getMany(ctx, ['slow', 'quick']).catch((error) => error.message)");
    app.host.cached = Some(Default::default());
    assert_eq!([app.call("main", "{}"), app.call("main", "{}")], [r#""slow""#; 2]);
    assert_eq!(runs(&mut app), "quick slow slow quick");
}

#[test]
fn a_memo_that_catches_an_error_depends_on_what_led_to_it() {
    let mut app = App::new(
        "const inner = memo(async (ctx) => { if ((await counters.get(ctx, 'a')) === 0) throw Error(); return 'yes' });
         const outer = memo((ctx) => inner.get(ctx).catch(() => 'no'));
         export const ask = query((ctx) => outer.get(ctx));
         export const add = mutation((ctx) => counters.add(ctx, 'a', 1));",
    );
    assert_eq!(
        ["ask", "add", "ask"].map(|function| app.call(function, "{}")),
        [r#""no""#, "null", r#""yes""#]
    );
}

#[test]
fn a_memo_does_nothing_but_return() {
    for (body, complaint) in [
        ("(ctx) => counters.add(ctx, 'a', 1)", "a memo cannot write"),
        ("(ctx) => ctx.call(main, {})", "a memo cannot use ctx.call"),
        ("() => counters.get(globalThis.outer, 'a')", "this ctx belongs to another call"),
        ("() => new Promise(() => {})", "waits on nothing"),
        ("() => { Promise.reject(Error('lost')) }", "work that was not awaited failed: lost"),
        ("() => memo(() => 1)", "at the top level"),
    ] {
        let answer = with_memo(body, "globalThis.outer = ctx; return it.get(ctx)").call("main", "{}");
        assert!(answer.starts_with("threw: ") && answer.contains(complaint), "{body}: {answer}");
    }
}

#[test]
fn arguments_are_told_apart_and_reach_the_body_as_json() {
    let mut app = with_memo(
        "(ctx, argument) => typeof argument + ' ' + JSON.stringify(argument)",
        r"const all = [1, '1', '\u00001', undefined, '', '\0', null, 'é', '\ud800', { a: [1] }, new Date(0)];
          const expected = all.map((one) => (one instanceof Date ? 'string' : typeof one) + ' ' + JSON.stringify(one));
          return `${await it.getMany(ctx, all)}` === `${expected}`",
    );
    assert_eq!([app.call("main", "{}"), app.call("main", "{}")], ["true"; 2]);
}

#[test]
fn the_limit_on_nesting_does_not_depend_on_what_is_kept() {
    let mut app =
        with_memo("async (ctx, n) => n === 1 ? 1 : 1 + await it.get(ctx, n - 1)", "return it.get(ctx, args)");
    assert!(app.call("main", "33").contains("memos may nest at most 32 deep"));
    assert_eq!(app.call("main", "32"), "32");
    assert!(app.call("main", "33").contains("memos may nest at most 32 deep"));
}

#[test]
fn a_run_is_bound_by_its_caller_s_limits() {
    let limits = Limits { cpu: Duration::from_millis(50), memory_bytes: 8 << 20, ..Limits::default() };
    for body in [
        "for (;;) {}",
        "new Array(1e9).join()",
        "const all = []; for (;;) all.push('x'.repeat(999) + all.length)",
    ] {
        let code = format!(
            "const it = memo((ctx, bad) => {{ try {{ if (bad) {{ {body} }} }} catch {{}} return 1 }});
             export const main = query((ctx, bad) => it.getMany(ctx, [bad, bad]).catch(() => 2));"
        );
        let mut app = App::load(&bundle(&code), limits);
        for _ in 0..2 {
            assert!(app.call("main", "true").contains("the function used more than"), "{body}");
            assert_eq!(app.call("main", "false"), "[1,1]");
        }
    }
}

#[test]
fn the_table_keeps_within_its_bytes_and_keeps_what_is_used() {
    let mut app = with_memo(
        "(ctx, id) => { console.log(id); return 'x'.repeat(500) }",
        "await it.getMany(ctx, ['hot', args])",
    );
    app.host.memoizer = Some(Memoizer::new(64 << 10));
    for id in 0..1000 {
        app.call("main", &id.to_string());
        assert!(app.host.memoizer.as_ref().unwrap().memos.bytes() <= 64 << 10);
    }
    assert_eq!(runs(&mut app).matches("hot").count(), 1);
}

/// Each probe is given a memo's result and the same value read from a register, before and after other probes.
#[test]
fn no_program_can_tell_a_result_from_a_frozen_value() {
    let mut app = with_memo(
        "(ctx, value) => value",
        r#"const value = { b: 'x"}', 2: [{ c: [] }, [{}], 'a,]', -1.5e300], 'é': null, 'q"': true, o: { p: { q: 1 } }, ['__proto__']: 1, then: 0, '': {} };
        registers.put(ctx, 'a', value);
        const probes = [
            (it) => it.b, (it) => it[2], (it) => it['é'], (it) => it['q"'], (it) => it[''], (it) => it.o.p.q, (it) => it.none,
            (it) => it.__proto__, (it) => [it.o === it.o, it[2] === it[2], it[2][0] === it[2][0], it.o.p === it.o.p],
            (it) => { const o = it.o; return Object.values(it).includes(o) && { ...it }.o === o },
            (it) => Reflect.ownKeys(it), (it) => Object.getOwnPropertyDescriptors(it), (it) => ({ ...it }),
            (it) => { const keys = []; for (const key in it) keys.push(key); return keys },
            (it) => ['b' in it, 'none' in it, 'toString' in it, Object.hasOwn(it, 'o'), Symbol.iterator in it],
            (it) => [it, it.o, it[2], it[2][0], it[2][1]].map((part) => [Object.isFrozen(part), Array.isArray(part), `${part}`]),
            (it) => it.b = 1, (it) => it.none = 1, (it) => delete it.b, (it) => delete it.none, (it) => it.o.p = 1,
            (it) => Object.freeze(it) === it, (it) => Object.setPrototypeOf(it, null), (it) => Object.create(it).b,
            (it) => Object.getPrototypeOf(it) === Object.prototype, (it) => Reflect.set(it, 'none', 1),
            (it) => [it.o, {}].map((value) => Reflect.defineProperty(it, 'o', { value })),
            (it) => Reflect.defineProperty(it, 'none', { value: 1 }), (it) => JSON.stringify(it, null, 1),
            (it) => new Proxy(it, { get: (it, key) => it[key] }).o, (it) => new WeakMap([[it, 1]]).get(it),
        ];
        const tried = (probe, it) => { try { return JSON.stringify(probe(it)) } catch (error) { return error.name } };
        for (const first of probes) for (const second of probes) {
            const [lazy, frozen] = [await it.get(ctx, value), await registers.get(ctx, 'a')];
            for (const probe of [first, second]) if (tried(probe, lazy) !== tried(probe, frozen)) return `${first}; ${second}`;
            // A cycle, so that the collector has results to walk and to free.
            const cycle = { lazy }; cycle.self = cycle;
        }
        const lazy = await it.get(ctx, value);
        registers.put(ctx, 'b', [lazy, lazy.o]);
        return JSON.stringify(await registers.get(ctx, 'b')) === JSON.stringify([value, value.o]);"#,
    );
    assert_eq!(app.call("main", "{}"), "true");
}

#[test]
fn whatever_a_result_is_put_into_can_be_read_again() {
    let mut app = with_memo(
        "(ctx, depth) => { let value = 1; while (depth--) value = { value }; return value }",
        "let value = await it.get(ctx, args[0]);
         for (let depth = args[1]; depth--;) value = [value];
         registers.put(ctx, 'a', value); await registers.get(ctx, 'a')",
    );
    assert_eq!(app.call("main", "[936, 63]"), "null");
    for too_deep in ["[937, 0]", "[936, 65]"] {
        assert!(app.call("main", too_deep).contains("nested too deeply"));
    }
}

#[test]
fn a_result_does_not_outlast_a_top_level_that_drew_on_chance() {
    for chance in
        ["Math.random()", "(() => { const now = Date.now(); while (Date.now() === now); return now })()"]
    {
        let mut app = App::new(&format!(
            "const salt = {chance}, kept = memo(() => salt), down = () => down() + 1;
             export const main = query(async (ctx) => await kept.get(ctx) === salt), spoil = query(down);"
        ));
        for _ in 0..2 {
            assert_eq!(app.call("main", "{}"), "true", "{chance}");
            app.call("spoil", "{}");
        }
    }
}

fn checked(code: &str) -> App {
    App::load(&Bundle { checks_memos: true, ..bundle(code) }, Limits::default())
}

#[test]
fn a_checked_memo_is_reported_if_it_gives_another_result_or_throws() {
    for is_cold in [false, true] {
        let mut app = checked(
            "let user;
             const inner = memo(async (ctx) => { const { name } = user; await counters.get(ctx, 'a'); return name });
             const all = [memo(async (ctx) => 'é'.repeat(999) + await inner.get(ctx, { n: 1 }))];
             export const main = query((ctx, given) => (user = given, all[0].get(ctx)));",
        );
        let mut logs_of = |user: &str| {
            app.host.cached = is_cold.then(Default::default);
            app.call("main", user);
            std::mem::take(&mut app.host.logs)
        };
        assert_eq!([logs_of(r#"{"name":"a"}"#), logs_of(r#"{"name":"a"}"#)].concat(), [""; 0]);
        let [inner, outer] = logs_of(r#"{"name":"b"}"#).try_into().unwrap();
        let expected =
            r#"error: the memo inner (index.js:2) kept "a" for the argument {"n":1}, but now gives "b"."#;
        assert!(inner.starts_with(expected), "{inner}");
        assert!(outer.starts_with("error: the memo at index.js:3 kept …éé"), "{outer}");
        assert!(outer.contains(r#"éa" for the argument undefined"#) && outer.contains(r#"éb". "#), "{outer}");
        assert!(logs_of("null")[0].contains("but now throws TypeError"));
    }
}

#[test]
fn checking_reports_no_sound_memo_and_keeps_a_recursion_linear() {
    let mut app = checked(CARDS);
    for function in ["sum", "sum", "like", "sum", "cards"] {
        app.call(function, if function == "like" { r#""a""# } else { r#"["a", "b", "a"]"# });
    }
    assert!(app.host.logs.iter().all(|line| line.starts_with("log: ")), "{:?}", app.host.logs);

    let mut app = checked(
        "const fib = memo(async (ctx, n) => n < 2 ? n : await fib.get(ctx, n - 1) + await fib.get(ctx, n - 2));
         export const main = query((ctx) => fib.get(ctx, 30));",
    );
    assert_eq!([app.call("main", "{}"), app.call("main", "{}")], ["832040"; 2]);
    assert!(app.host.recalls < 300, "{}", app.host.recalls);
}
