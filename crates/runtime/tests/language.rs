//! Faults in QuickJS that `engine/faults.c` and `engine/edits.rs` mend. Each answer is the one that V8 gives.

mod support;

use std::time::Duration;

use hence_runtime::Limits;
use support::{App, bundle, evaluate, evaluate_at_length, with_main};

/// What the closures that `code` pushes give afterwards.
fn captured(code: &str) -> String {
    evaluate(&format!("const all = []; {code}; return all.map((it) => it())"))
}

#[test]
fn a_block_that_a_throw_ends_has_its_own_variables() {
    for block in [
        "{ const x = n; all.push(() => x); throw 1 }",
        "{ let x; all.push(get); function get() { return x } x = n; await Promise.reject(1) }",
        "for (const x of [n]) { all.push(() => x); throw 1 }",
        "for (let x = n; ; ) { all.push(() => x); throw 1 }",
        "try { throw n } catch (x) { all.push(() => x); throw 1 }",
        "switch (1) { case 1: let x = n; all.push(() => x); throw 1 }",
        "try { let x = n; all.push(() => x); return } finally { continue }",
    ] {
        assert_eq!(
            captured(&format!("for (let n = 0; n < 3; n++) try {{ {block} }} catch {{}}")),
            "[0,1,2]",
            "{block}"
        );
    }
}

#[test]
fn a_turn_of_a_loop_that_continues_has_its_own_variables() {
    for code in [
        "for (let i = 0; i < 3; i++) { all.push(() => i); continue }",
        "for (let i = 0; ; i++) { if (i > 2) break; all.push(() => i); continue }",
        "for (let i = -1; i < 2; ) { i++; all.push(() => i); continue }",
        "for (let i = -1; ; ) { if (i++ > 1) break; all.push(() => i); continue }",
        "outer: for (let i = 0; i < 3; i++) { all.push(() => i); for (const _ of [1]) continue outer }",
        "for (let i = 0; i < 3; i++) try { continue } finally { all.push(() => i) }",
    ] {
        assert_eq!(captured(code), "[0,1,2]", "{code}");
    }
}

#[test]
fn long_strings_are_loosely_equal_however_they_were_made() {
    let code = "const long = 'x'.repeat(600), rope = 'a' + long, flat = ['a', long].join('');
                return [rope == flat, flat == rope, rope != flat, new String(flat) == rope, rope == flat + 'b']";
    assert_eq!(evaluate(code), "[true,true,false,true,false]");
}

#[test]
fn a_shortened_array_with_holes_keeps_nothing_beyond_its_length() {
    let code = "const left = [];
                for (let count = 1; count < 200; count++) for (const length of [0, 5]) {
                  const array = Object.assign([], { name: 1 });
                  for (let i = count; i > 0; i--) array[i * 7 - 3] = i;
                  array.length = length;
                  left.push(Object.keys(array).join());
                }
                return [...new Set(left)]";
    assert_eq!(evaluate(code), r#"["name","4,name"]"#);
}

#[test]
fn big_integers_compare_with_numbers_of_any_size_and_sign() {
    let code = "const numbers = [0, 1, 22, 5e9, 2 ** 63, 2 ** 70].flatMap((it) => [it, -it]);
                const agree = (a, b) => BigInt(a) < b === a < b && BigInt(a) >= b === a >= b && b > BigInt(a) === b > a;
                return numbers.flatMap((a) => [...numbers, 0.5, -0.5, -1.5].filter((b) => !agree(a, b)).map((b) => [a, b]))";
    assert_eq!(evaluate(code), "[]");
}

#[test]
fn a_long_chain_of_iterators_runs_out_of_stack() {
    for link in
        ["it.filter(() => true)", "it.map((x) => x)", "it.take(1)", "it.drop(0)", "Iterator.concat(it)"]
    {
        let code =
            format!("let it = [1].values(); for (let i = 0; i < 1e5; i++) it = {link}; return it.next()");
        let answer = evaluate_at_length(&code);
        assert!(answer.contains("stack"), "{link}: {answer}");
    }
}

#[test]
fn a_long_chain_of_bound_functions_runs_out_of_stack() {
    for usage in ["Object.setPrototypeOf(it, null); ({}) instanceof it", "Reflect.construct(Array, [], it)"] {
        let code = format!(
            "let it = function () {{}};
             for (let i = 0; i < 5e5; i++) {{ Object.setPrototypeOf(it, null); delete it.name; it = Function.prototype.bind.call(it) }}
             {usage}"
        );
        let answer = evaluate_at_length(&code);
        assert!(answer.contains("stack"), "{usage}: {answer}");
    }
}

#[test]
fn a_long_chain_of_weak_keys_is_freed() {
    let code = "const map = new WeakMap(); let first = Symbol(), last = first;
                for (let i = 0; i < 1e5; i++) map.set(last, last = Symbol());
                last = first = null; return 1";
    assert_eq!(evaluate(code), "1");
}

#[test]
fn for_await_waits_for_its_iterator_to_close_after_a_throw() {
    let code = "const log = [];
                async function* slow() { try { yield null } finally { for (let i = 0; i < 9; i++) await 0; log.push('closed'); throw 2 } }
                try { for await (const _ of slow()) throw 1 } catch (error) { log.push(error) }
                try { for await (const { a } of slow()); } catch (error) { log.push(error.name) }
                const failing = { [Symbol.asyncIterator]: () => failing, next: () => Promise.reject(3), return: () => log.push('no') };
                try { for await (const _ of failing); } catch (error) { log.push(error) }
                try { for await (const _ of [1]) for await (const _ of [1]) throw 4 } catch (error) { log.push(error) }
                function* plain() { try { yield Promise.reject(5) } finally { log.push('closed') } }
                try { for await (const _ of plain()); } catch (error) { log.push(error) }
                return log";
    assert_eq!(evaluate(code), r#"["closed",1,"closed","TypeError",3,4,"closed",5]"#);
}

#[test]
fn a_string_spreads_into_an_object() {
    assert_eq!(evaluate("return { ...'ab', ...1, ...null }"), r#"{"0":"a","1":"b"}"#);
}

#[test]
fn a_computed_key_is_settled_before_its_value() {
    assert_eq!(evaluate("const path = ['a']; return { [path]: path.push('b') }"), r#"{"a":2}"#);
}

#[test]
fn a_proxy_may_define_an_arrays_length() {
    let code = "const array = new Proxy([1, 2], { defineProperty: Reflect.defineProperty });
                array.pop(); array.push(3, 4);
                Object.defineProperty(array, 'length', { value: 2, writable: true });
                return array";
    assert_eq!(evaluate(code), "[1,3]");
}

#[test]
fn a_date_has_one_year() {
    let code = "return ['2020-01-31 10:00:00-0500', '2020-01-31 10:00:00.5-05', '2020/1/32', '2020-01-00'].map((it) => new Date(it))";
    assert_eq!(evaluate(code), r#"["2020-01-31T15:00:00.000Z","2020-01-31T15:00:00.500Z",null,null]"#);
}

/// What is read is frozen, so such a sort passed its tests, and threw once the data were out of order.
#[test]
fn a_frozen_array_cannot_be_sorted_even_if_it_is_in_order() {
    assert!(evaluate("return Object.freeze([1, 2]).sort()").starts_with("threw: TypeError"));
}

/// Node's does not write to it either.
#[test]
fn a_frozen_array_of_one_element_needs_no_sorting() {
    assert_eq!(evaluate("return Object.freeze([1]).sort()"), "[1]");
}

#[test]
fn a_frozen_object_is_given_no_stack() {
    assert!(evaluate("Error.captureStackTrace(Object.freeze({}))").starts_with("threw: TypeError"));
}

#[test]
fn built_ins_that_are_replaced_keep_their_lengths() {
    assert_eq!(
        evaluate("return [Promise.all.length, ''.localeCompare.length, Math.random.length]"),
        "[1,1,0]"
    );
}

#[test]
fn an_async_generator_that_has_ended_answers_every_request_in_order() {
    for (body, first) in [("await 0", "true"), ("await 0; throw 'end'", r#""end""#)] {
        for requests in ["next next next", "return next throw", "throw return return", "throw throw next"] {
            let code = format!(
                "const walk = (async function* () {{ {body} }})(), answers = [];
                 const ask = (how) => walk[how](how).then((step) => step.value ?? step.done, String);
                 await Promise.all('next {requests}'.split(' ').map((how) => ask(how).then((it) => answers.push(it))));
                 return answers"
            );
            let rest =
                requests.split(' ').map(|how| if how == "next" { "true".into() } else { format!("{how:?}") });
            assert_eq!(evaluate(&code), format!("[{first},{}]", Vec::from_iter(rest).join(",")));
        }
    }
}

#[test]
fn an_async_generator_that_is_asked_again_as_it_yields_still_waits() {
    let code = "const late = (async () => { for (let n = 0; n < 20; n++) await 0; return 'late' })();
                const walk = (async function* () { yield 'first'; yield await late })();
                let second;
                Object.defineProperty(Object.prototype, 'then', { get() { if (this.value === 'first') second ??= walk.next() } });
                await walk.next();
                return (await second).value";
    assert_eq!(evaluate(code), r#""late""#);
}

#[test]
fn a_proxys_source_text_asks_no_trap() {
    let code = "const { proxy, revoke } = Proxy.revocable(() => {}, {}); revoke();
                return Function.prototype.toString.call(proxy).includes('[native code]')";
    assert_eq!(evaluate(code), "true");
}

#[test]
fn a_buffer_cannot_be_transferred_past_its_greatest_length() {
    assert!(
        evaluate("new ArrayBuffer(1, { maxByteLength: 2 }).transfer(3)").starts_with("threw: RangeError")
    );
}

#[test]
fn a_dom_exception_is_an_error() {
    assert_eq!(
        evaluate("return [new DOMException(), DOMException.prototype].map(Error.isError)"),
        "[true,false]"
    );
    assert!(evaluate("atob('!')").starts_with("threw: InvalidCharacterError: "));
}

#[test]
fn a_greedy_pattern_takes_no_memory_for_each_character() {
    for letter in ["a", "ж"] {
        let code = format!(
            "const text = 'b' + '{letter}'.repeat(6e6);
             return [/^[^<]*$/.test(text), /^(.+)(.{{3}})$/u.exec(text)[1].length, /^.*b/.exec(text)[0]]"
        );
        let limits = Limits { cpu: Duration::from_secs(60), ..Limits::default() };
        assert_eq!(App::load(&bundle(&with_main(&code)), limits).call("main", "{}"), r#"[true,5999998,"b"]"#);
    }
}

#[test]
fn a_comparator_that_never_gives_zero_does_not_scramble_ties() {
    let [kept, reversed] = ["a % 3 - b % 3", "a % 3 - b % 3 || b - a"];
    for (comparator, orders) in [
        ("a % 3 < b % 3 ? -1 : 1", [kept, reversed]),
        ("a % 3 > b % 3 ? 1 : -1", [reversed, kept]),
        ("a % 3 > b % 3", ["0", kept]),
    ] {
        for (class, same) in ["Array", "Int32Array"].into_iter().zip(orders) {
            let sorted =
                |by| format!("{class}.from({{ length: 200 }}, (_, at) => at).sort((a, b) => {by}).join()");
            assert_eq!(
                evaluate(&format!("return {} == {}", sorted(comparator), sorted(same))),
                "true",
                "{comparator}"
            );
        }
    }
}

#[test]
fn dates_are_read_as_other_systems_write_them() {
    for (time, since_ten) in [
        ("T10:00:00.1234567891Z", 123),
        ("t10:00:00z", 0),
        (" 10:00Z", 0),
        (" 08:00-02:00", 0),
        (" 10:00:00:123", 123),
    ] {
        let code = format!("return Date.parse('2020-01-31{time}') - Date.UTC(2020, 0, 31, 10)");
        assert_eq!(evaluate(&code), since_ten.to_string(), "{time}");
    }
}

#[test]
fn rare_but_sound_programs_run() {
    for code in [
        "let n = 0; a: b: c: for (const it of [0, 1]) { for (;;) { n += it; continue a } } return n",
        "return new (class { get\n *one() { yield 1 } })().one().next().value",
        "return ((a = `${4}` / 4) => a)()",
        "const all = Object.preventExtensions([0]); Reflect.set(all, 4, 0); return all.length",
        "Object.defineProperty(Array.prototype, 1, { set() {} }); return +'01'.match(/./g)[1]",
        "console.time('a'); console.assert(false); console.table([]); console.timeEnd('a'); return 1",
        "const down = (n) => n ? down(n - 1) + 0 : 1; return down(9000)",
    ] {
        assert_eq!(evaluate(code), "1", "{code}");
    }
}

#[test]
fn an_iterator_whose_next_fails_is_not_closed() {
    for walk in [
        "[...it]",
        "Array.from(it)",
        "new Map(it)",
        "new Set(it)",
        "Uint8Array.from(it)",
        "AggregateError(it)",
    ] {
        let code = format!(
            "let closed = 0; const it = {{ [Symbol.iterator]: () => it, next() {{ throw 7 }}, return: () => closed++ }};
             try {{ {walk} }} catch (error) {{ return [error, closed] }}"
        );
        assert_eq!(evaluate(&code), "[7,0]", "{walk}");
    }
}

#[test]
fn a_copy_of_an_array_has_the_elements_that_a_proxy_makes_up() {
    let code =
        "const it = new Proxy([], { get: (all, key) => ({ length: 2, 0: 8, 1: 7 })[key] ?? all[key] });
        return [it.toSorted(), it.toReversed(), it.toSpliced(1, 0, 1), it.with(0, 1), it.with(1, 1)]";
    assert_eq!(evaluate(code), "[[7,8],[7,8],[8,1,7],[1,7],[8,1]]");
    assert_eq!(evaluate("return Array.from({ length: 1, 0: 7, [Symbol.iterator]: null })"), "[7]");
}

#[test]
fn each_case_of_a_sloppy_switch_may_declare_the_same_function() {
    let cases = "switch (2) { case 1: function f() {} break; case 2: function f() {} } return typeof f";
    assert_eq!(evaluate(&format!("return Function('{cases}')()")), r#""function""#);
    assert_eq!(evaluate(&format!("return Function('let f = 1; {cases}')()")), r#""number""#);
}

#[test]
fn a_pattern_is_printed_as_a_sound_literal() {
    let code = r"return ['[]/', '\\\n', '\u2028', '\\\u2029', '\\\\\r'].map((it) => RegExp(it).source)";
    assert_eq!(evaluate(code), r#"["[]\\/","\\n","\\u2028","\\u2029","\\\\\\r"]"#);
}

#[test]
fn a_copy_of_an_object_has_what_its_getters_leave_enumerable() {
    let code = "const source = () => Object.defineProperty({
            get a() { delete this.b; Object.defineProperty(this, 'c', { enumerable: true }) }, b: 2,
        }, 'c', { value: 3, configurable: true });
        const { ...rest } = source(), plain = { a: 1, b: 2 }, target = { set a(_) { delete plain.b } };
        return [{ ...source() }, rest, Object.assign({}, source()), Object.assign(target, plain)].map((it) => Object.keys(it).join(''))";
    assert_eq!(evaluate(code), r#"["ac","ac","ac","a"]"#);
}

#[test]
fn a_sloppy_function_stays_in_its_block_if_a_later_declaration_has_its_name() {
    for (code, expected) in [
        ("{ { function f() {} } let f } typeof f", "undefined"),
        (
            "{ { function f() {} } { function f() {} } class f {} } try { f } catch (error) { error.name }",
            "ReferenceError",
        ),
        ("var f = `kept`; { { function f() {} } const f = 1 } f", "kept"),
        ("{ { function f() { return `inner` } } function f() { return `outer` } } f()", "outer"),
        ("{ function f() {} } { let f } typeof f", "function"),
        ("{ function f() {} } let f = `own`; f", "own"),
    ] {
        let expected = format!("{expected:?}");
        assert_eq!(evaluate(&format!("return (0, eval)('{code}')")), expected, "{code}");
        assert_eq!(evaluate(&format!("return Function('return eval(\"{code}\")')()")), expected, "{code}");
        let (start, last) = code.rsplit_once("} ").unwrap();
        let body = if code.contains("catch") {
            code.replace("error.name", "return error.name")
        } else {
            let (middle, last) = last.rsplit_once("; ").unwrap_or(("", last));
            format!("{start}}} {middle}; return {last}")
        };
        assert_eq!(evaluate(&format!("return Function('{body}')()")), expected, "{body}");
    }
}

/// The standard leaves these to the engine, and the guide states them.
#[test]
fn a_call_spreads_as_many_arguments_as_in_node_and_more_throw() {
    let code = "const all = Array(125000).fill(1), count = function () { return arguments.length };
        const rest = async (first, ...others) => others.length + first, sloppy = Function('first', 'return arguments.length');
        return [[].push(...all), count.bind(null)(...all), await rest(...all), sloppy(...all), new Array(...all).length].join()";
    assert_eq!(evaluate_at_length(code), format!("{:?}", ["125000"; 5].join(",")));
    let code = "try { Math.max(...Array(140000).fill(1)) } catch (error) { return error.name }";
    assert_eq!(evaluate_at_length(code), r#""RangeError""#);
}

#[test]
fn an_array_that_holds_itself_is_joined_without_that_element() {
    let code =
        "const twice = [2], all = [1, twice, twice]; all.push([all, 3]); return [all.join('-'), `${all}`]";
    assert_eq!(evaluate(code), r#"["1-2-2-,3","1,2,2,,3"]"#);
}

#[test]
#[should_panic(expected = "differs from Node")]
fn known_issue_a_sloppy_function_has_no_caller() {
    let code = "return Function('function inner() { return typeof inner.caller } return inner()')()";
    assert_eq!(evaluate(code), r#""function""#, "it differs from Node");
}

#[test]
fn a_date_converts_all_its_arguments() {
    let code = "let n = 0; const it = { valueOf: () => ++n };
        return [Date.UTC(NaN, it), +new Date(1, Infinity, it), n, Date.UTC(99, 1)]";
    assert_eq!(evaluate(code), "[null,null,2,917827200000]");
}

#[test]
fn group_by_converts_a_key_once_gives_no_this_and_closes_its_iterator() {
    let code = "const seen = [], key = { toString: () => seen.push('key') };
        const all = function* () { try { yield 1 } finally { seen.push('closed') } };
        Object.groupBy([1], () => key);
        for (const type of [Object, Map]) try { type.groupBy(all(), function () { throw typeof this }) } catch (it) { seen.push(it) }
        return seen.join()";
    assert_eq!(evaluate(code), r#""key,closed,undefined,closed,undefined""#);
}

/// An index's definition does not cover the parser, so a built one would lose the records whose dates changed.
#[test]
fn texts_that_node_refuses_stay_the_dates_that_deployed_indexes_have() {
    let code = "return ['Fri, 31 Jan 2020 10:00:00 CET', '2020-02-01+01:00', '0001-01-01 00:00:00 +0000 UTC', 'may 1999 1999'].map((it) => new Date(it))";
    assert_eq!(
        evaluate(code),
        r#"["2020-01-31T09:00:00.000Z","2020-01-31T23:00:00.000Z","0001-01-01T00:00:00.000Z","1999-05-01T00:00:00.000Z"]"#
    );
}

#[test]
#[should_panic(expected = "differs from Node")]
fn known_issue_a_date_whose_offset_has_no_minutes_is_read() {
    let code = "export const main = query(() => Date.parse('1997-03-08T11:19:10-07'))";
    assert_eq!(App::new(code).call("main", "{}"), "null", "it differs from Node");
}
