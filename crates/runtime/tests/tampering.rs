//! Attempts on the places where the runtime reaches into the engine. Each must end as it would in
//! any JavaScript, and leave the engine sound.

mod support;

use support::{App, with_main};

/// Makes a large value whose decoded form is kept, out of the collector's sight.
const KEPT: &str = "const keep = async () => {
    registers.put(ctx, 'a', { list: Array(300).fill({ b: [1, 2] }), one: { c: 1 } });
    return registers.get(ctx, 'a');
};";
/// Enough to start a collection.
const CHURN: &str = "const churn = () => { for (let i = 0; i < 300; i++) { const o = [new Uint8Array(1 << 16)]; o.push(o) } };";

#[track_caller]
fn survives(body: &str, expected: &str) {
    let mut app = App::new(&with_main(&format!("{KEPT} {CHURN} {body}")));
    for _ in 0..3 {
        let answer = app.call("main", "{}");
        assert!(answer.starts_with(expected), "{body}: {answer:.200}");
    }
}

#[test]
fn what_a_native_is_reading_may_be_pulled_away() {
    let ids = "const ids = Array.from({ length: 99 }, (_, i) => 'id' + i);
               Object.defineProperty(ids, 1, { configurable: true, get() { ids.length = 0; churn(); return 'b' } });";
    survives(&format!("{ids} await counters.getMany(ctx, ids)"), "threw: TypeError: an id must be a string");
    survives(&format!("{ids} feeds.appendMany(ctx, ids, 1)"), "threw: TypeError: an id must be a string");
    survives("const a = [{}, { toJSON() { a.length = 0; churn(); return 1 } }, {}]; return a", "[{},1,null]");
    survives("const o = { get a() { delete o.b; churn(); return 1 }, b: ['x'] }; return o", r#"{"a":1}"#);
    survives(
        "const { proxy, revoke } = Proxy.revocable(['a'], {}); revoke(); await counters.getMany(ctx, proxy)",
        "threw: TypeError",
    );
}

/// Only the top level may declare a new family, so only there can one be made in the middle of another.
#[test]
fn a_family_may_be_declared_while_another_is() {
    let top = "const h = feed('h', { get keep() { feed('g'); feed('h', { keep: 1 }); return 1 } });";
    let main = with_main("return h === feed('h', { keep: 1 }) && feed('g') !== h");
    assert_eq!(App::new(&format!("{main}\n{top}")).call("main", "{}"), "true");
    survives("registers.put(ctx, 'c', { toJSON() { try { feed('g') } catch {} return 1 } }); return 1", "1");
}

#[test]
fn natives_may_be_entered_again() {
    let inner = "registers.put(ctx, 'b', { c: [1] }); console.log({ d: 1 }); feed('f', { keep: 3 }); registers.get(ctx, 'b');";
    survives(&format!("registers.put(ctx, 'c', {{ toJSON() {{ {inner} return 1 }} }}); return 1"), "1");
    survives(&format!("feed('f', {{ get keep() {{ {inner} return 3 }} }}); return 1"), "1");
    survives(&format!("return sets.members(ctx, 'a', {{ get limit() {{ {inner} return 1 }} }})"), "[]");
}

#[test]
fn a_kept_value_may_be_tied_to_others() {
    // A private field can be added to a frozen object, in engines that have not yet forbidden it.
    let stamp = "class Stamp extends function (o) { return o } { #a = [this]; #b; #c; #d = globalThis.last }
                 const tie = (o) => { try { new Stamp(o) } catch {} globalThis.last = o };";
    let weak = "const tie = (o) => (globalThis.ties ??= new WeakMap()).set(o, [o, globalThis.last = Object.create(o)]);";
    for tie in [stamp, weak] {
        let body = "const value = await keep(); [value, value.one, value.list, value.list[0].b].forEach(tie);
                    churn(); await keep(); churn(); return [value.one, value.list[0], value.list.length]";
        survives(&format!("{tie} {body}"), r#"[{"c":1},{"b":[1,2]},300]"#);
    }
}

#[test]
fn prototypes_may_be_changed() {
    let read = "registers.put(ctx, 'b', { a: [1] }); return registers.getMany(ctx, ['b'])";
    let trap = "{ configurable: true, set() { throw 1 } }";
    survives(&format!("Object.defineProperty(Object.prototype, 'a', {trap}); {read}"), r#"[{"a":[1]}]"#);
    survives(&format!("Object.defineProperty(Array.prototype, 0, {trap}); {read}"), r#"[{"a":[1]}]"#);
    survives(&format!("Object.setPrototypeOf(Array.prototype, null); {read}"), r#"[{"a":[1]}]"#);
    survives(
        "const get = (_, key) => key == 'toJSON' ? () => 7 : undefined;
         Object.setPrototypeOf(Array.prototype, new Proxy({}, { get })); return { a: [] }",
        r#"{"a":7}"#,
    );
    survives(
        "Object.setPrototypeOf(Object.prototype, new Proxy(Object.create(null), {}))",
        "threw: TypeError",
    );
}

#[test]
fn a_ctx_cannot_be_forged() {
    for forged in ["{ ...ctx }", "Object.create(ctx)", "new Proxy(ctx, {})", "main"] {
        survives(&format!("counters.add({forged}, 'a', 1)"), "threw: TypeError");
    }
    survives("await ctx.call(ctx)", "threw: TypeError");
    survives("await import('std')", "threw: ReferenceError");
}

#[test]
fn long_chains_do_not_overflow_the_stack() {
    for (link, use_it) in [
        ("new Proxy(chain, {})", "Object.keys(chain)"),
        ("new Proxy(chain, {})", "Array.isArray(chain)"),
        ("new Proxy(chain, {})", "feeds.appendMany(ctx, chain, 1)"),
        ("new Proxy(chain, {})", "({}) instanceof chain"),
        ("new Proxy(chain, {})", "new chain()"),
        ("Object.defineProperty(Function.prototype.bind.call(chain), 'name', { value: '' })", "chain()"),
        (
            "Object.defineProperty(Function.prototype.bind.call(chain), 'name', { value: '' })",
            "({}) instanceof chain",
        ),
        ("[chain]", "chain.flat(Infinity)"),
        ("new Map([[1, chain]])", "churn()"),
        ("{ const key = {}; (globalThis.ties ??= new WeakMap()).set(key, chain); return key }", "churn()"),
    ] {
        let body = format!(
            "let chain = function () {{}}; const link = (chain) => {link};
             for (let i = 0; i < 1e5; i++) chain = link(chain);
             try {{ {use_it} }} catch {{}} chain = null; return 1"
        );
        let limits = hence_runtime::Limits { cpu: std::time::Duration::from_secs(60), ..Default::default() };
        let mut app = App::load(&support::bundle(&with_main(&format!("{CHURN} {body}"))), limits);
        assert_eq!(app.call("main", "{}"), "1", "{link}, {use_it}");
    }
}
