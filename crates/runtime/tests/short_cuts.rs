//! The short cuts in `engine/` must not be seen. Each answer here is the one that V8 gives.

mod support;

use support::{App, evaluate};

#[test]
fn jobs_run_in_the_order_of_the_book() {
    let answer = evaluate(
        "const log = [];
         const note = async (name, awaited) => { try { await awaited } catch { name += '!' } log.push(name) };
         const ticks = (async () => { for (let tick = 0; tick < 6; tick++) { log.push(tick); await null } })();
         note('returned promise', (async () => Promise.resolve())());
         note('returned thenable', (async () => ({ then(done) { done() } }))());
         note('pending', (async () => { await 0 })());
         note('thenable', { then(done) { done() } });
         note('subclass', (class extends Promise {}).resolve());
         note('threw', (async () => { throw 1 })());
         note('fulfilled', Promise.resolve());
         note('object', {});
         note('getter', { get then() { throw 1 } });
         await ticks;
         return log.join();",
    );
    assert_eq!(
        answer,
        r#""0,1,threw!,fulfilled,object,getter!,2,returned thenable,pending,thenable,3,returned promise,subclass,4,5""#
    );
}

#[test]
fn a_returned_promise_passes_on_its_outcome_by_the_book() {
    let answer = evaluate(
        "const log = [];
         const after = async (ticks, value) => { while (ticks--) await null; if (value === 'no') throw value; return value };
         const note = async (name, inner) => { try { log.push(name + await (async () => inner)()) } catch (it) { log.push(name + '!' + it) } };
         const ticks = (async () => { for (let tick = 0; tick < 8; tick++) { log.push(tick); await null } })();
         const late = {}, odd = Object.defineProperty(after(0, 1), 'constructor', { get() { log.push('asked') } });
         const kept = after(0, late);
         late.then = (done) => done(2);
         note('a', after(2, 1)), note('b', after(3, 'no')), note('c', after(0, 'no')), note('d', odd), note('e', kept);
         await ticks;
         return log.join();",
    );
    assert_eq!(answer, r#""0,1,asked,2,3,c!no,d1,4,a1,e2,5,b!no,6,7""#);
}

#[test]
fn methods_that_make_arrays_heed_holes_and_species() {
    let answer = evaluate(
        "const frozen = Object.assign([1], { constructor: { [Symbol.species]: function () { return Object.freeze([]) } } });
         let error; try { frozen.map((it) => it) } catch (it) { error = it.name }
         const holes = [1, , 3].map((it) => it + 1), grown = [1, 2];
         return [error, holes, 1 in holes, [1].concat([2, , 4], 5), [[1], [2]].flat(), grown.map((it) => grown.pop()), [1, 2].filter((it) => it > 1)];",
    );
    assert_eq!(answer, r#"["TypeError",[2,null,4],false,[1,2,null,4,5],[1,2],[2,null],[2]]"#);
}

#[test]
fn promise_all_waits_for_promises_that_are_pending() {
    let answer = evaluate(
        "const log = [];
         const after = async (ticks, value) => { while (ticks--) await null; if (value === 'no') throw value; return value };
         const note = (name, all) => Promise.all(all).then((it) => log.push([name, it]), (it) => log.push([name, it]));
         const twice = after(2, 'twice'), inputs = [after(1, 1), 2, { three: 3 }, Promise.resolve(4)];
         const started = Object.assign(new Promise(() => {}), { then(done) { done('started') } });
         const notes = [note('mixed', inputs), note('same', [twice, twice]), note('own then', [started, after(6, 6)]),
                        note('rejected', [after(9, 'no'), after(4, 'no'), new Promise(() => {})])];
         inputs.length = 0;
         await Promise.all([...notes, after(12)]);
         return log;",
    );
    let expected = r#"[["mixed",[1,2,{"three":3},4]],["same",["twice","twice"]],["rejected","no"],["own then",["started",6]]]"#;
    assert_eq!(answer, expected);
}

#[test]
fn promise_all_takes_a_turn_over_promises_that_are_fulfilled() {
    let answer = evaluate(
        "const log = [];
         const ticks = (async () => { for (let tick = 0; tick < 5; tick++) { log.push(tick); await null } })();
         const inputs = { subclass: [(class extends Promise {}).resolve()], plain: [1, Promise.resolve()], none: [] };
         for (const name in inputs) Promise.all(inputs[name]).then(() => log.push(name));
         await ticks;
         return log.join();",
    );
    assert_eq!(answer, r#""0,1,none,2,plain,3,4,subclass""#);
}

#[test]
fn promise_all_uses_the_built_ins_that_an_app_has_replaced() {
    for (change, expected) in [
        ("Promise.resolve = async (it) => it + 1", "[2]"),
        ("Promise.prototype.then = (done) => done(3)", "[3]"),
        ("Array.prototype[Symbol.iterator] = function* () { yield 4 }", "[4]"),
        ("Array.prototype[Symbol.iterator] = [].keys", "[0]"),
        ("Object.getPrototypeOf([].values()).next = () => ({ done: true })", "[]"),
    ] {
        assert_eq!(evaluate(&format!("{change}; return await Promise.all([1])")), expected, "{change}");
    }
}

/// Such a promise is fulfilled from the start, and does its work in its `then`.
#[test]
fn a_lazy_promise_is_asked_for_its_value() {
    let mut app = App::new(
        "class Lazy extends Promise {
             constructor(work) { super((done) => done()); this.work = work }
             then(...handlers) { return Promise.resolve().then(this.work).then(...handlers) }
         }
         const kept = memo(() => new Lazy(() => 1));
         export const add = mutation((ctx) => new Lazy(() => counters.add(ctx, 'a', 2)));
         export const all = query((ctx) => Promise.all([kept.get(ctx), new Lazy(() => counters.get(ctx, 'a'))]));",
    );
    assert_eq!([app.call("add", "{}"), app.call("all", "{}")], ["null", "[1,2]"]);
}

#[test]
fn an_async_function_cannot_return_its_own_promise() {
    let body =
        "const own = (async () => { await 0; return own })(); return own.catch((error) => error.name);";
    assert_eq!(evaluate(body), r#""TypeError""#);
}

#[test]
fn changes_to_arrays_and_their_prototype_are_heeded() {
    let answer = evaluate(
        "const [list, seen, holes] = [[1, 2, 3, 4], [], [1, 2]];
         for (const element of list) { seen.push(element); list.pop() }
         holes.length = 3;
         const slices = [[1, 2, 3].slice(-2), [1, 2, 3].slice(1, -1), [1, 2].slice('1'), holes.slice(1)];
         Object.defineProperty(Array, Symbol.species, { get: () => function () { this.odd = true } });
         Object.defineProperty(Array.prototype, 'last', { get() { return this[this.length - 1] } });
         return [seen, slices, [1, 2].slice(1).odd, [5, 6].last];",
    );
    assert_eq!(answer, "[[1,2],[[2,3],[2],[2],[2,null]],true,6]");
}

#[test]
fn changes_to_the_iterators_of_arrays_are_heeded() {
    let answer = evaluate(
        "const walk = (list) => { const seen = []; for (const element of list) seen.push(element); return seen };
         const iterators = Object.getPrototypeOf([].values()), next = iterators.next, closed = [];
         const keyed = Object.assign(['a', 'b'], { [Symbol.iterator]: Array.prototype.keys });
         const before = [walk(keyed), walk(Object.freeze([1, 2])), walk([1, , 3]), [...(function* () { yield* [4, 5] })()]];
         iterators.return = function () { closed.push(next.call(this).value); return {} };
         const [first] = [6, 7];
         iterators.next = () => ({ done: true });
         return [before, first, closed, walk([8])];",
    );
    assert_eq!(answer, "[[[0,1],[1,2],[1,null,3],[4,5]],6,[7],[]]");
}

#[test]
fn closures_have_their_own_names() {
    let answer = evaluate(
        "const make = () => { const named = (a, b) => {}; return [named, async function later(a) {}] };
         const [first, second] = [make(), make()];
         delete first[0].name;
         first[1].extra = 1;
         return [...first, ...second].map((it) => [it.name, it.length, Reflect.ownKeys(it).length].join());",
    );
    assert_eq!(answer, r#"[",2,1","later,1,3","named,2,2","later,1,2"]"#);
}

#[test]
fn a_long_chain_is_freed_without_using_up_the_stack() {
    let body = "let chain = null;
                for (let link = 0; link < 200000; link++) chain = { next: [chain] };
                chain = null;
                return 'freed';";
    assert_eq!(support::evaluate_at_length(body), r#""freed""#);
}

#[test]
fn a_character_of_either_width_is_repeated() {
    let code = "return ['a', 'é', '€'].flatMap((c) => [c.repeat(0), c.repeat(3), 'b'.padEnd(3, c), '€'.padStart(3, c)]).join()";
    assert_eq!(evaluate(code), r#"",aaa,baa,aa€,,ééé,béé,éé€,,€€€,b€€,€€€""#);
}
