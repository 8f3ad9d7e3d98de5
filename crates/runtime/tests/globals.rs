//! What functions do not have fails loudly.

mod support;

use std::time::Duration;

use hence_runtime::{Limits, Runtime};
use hence_wire::message::invoke::{Bundle, Module};
use support::{App, bundle, evaluate, with_main};

const IS_URL: &str =
    "const isUrl = (text) => { try { new Request(text); return true } catch { return false } };";

#[test]
fn the_use_of_a_missing_global_fails_the_call_even_if_it_is_caught() {
    for (code, name) in [
        ("new Request('https://a')", "Request"),
        ("new Headers()", "Headers"),
        ("new MessageChannel()", "MessageChannel"),
        ("new TextDecoderStream()", "TextDecoderStream"),
        ("await 0; setTimeout(1)", "setTimeout"),
        ("new Intl.DateTimeFormat()", "Intl"),
        ("'a'.localeCompare('b', 'sv')", "Intl"),
        ("'a'.localeCompare('b', undefined, { numeric: true })", "Intl"),
        ("'i'.toLocaleUpperCase('tr')", "Intl"),
        ("1e3.toLocaleString('en-US')", "Intl"),
        ("1n.toLocaleString('de')", "Intl"),
        ("[1].toLocaleString('de')", "Intl"),
        ("new Int8Array(1).toLocaleString('de')", "Intl"),
        ("new Date().toLocaleDateString(undefined, { timeZone: 'Asia/Tokyo' })", "Intl"),
    ] {
        let answer = evaluate(&format!("try {{ {code} }} catch {{}} return 1"));
        assert!(
            answer.starts_with(&format!("threw: ReferenceError: {name} is not defined")),
            "{code}: {answer}"
        );
    }
    let looks = "try { window } catch {} return [typeof Request, globalThis.Intl, 'A'.toLocaleLowerCase('en'), 1..toLocaleString()]";
    assert_eq!(evaluate(looks), r#"["undefined",null,"a","1"]"#);
}

#[test]
fn what_a_call_made_of_the_error_is_not_kept() {
    for keeper in [
        "const kept = memo(() => isUrl('https://a')), ask = (ctx) => kept.get(ctx, 1);",
        "let kept; const ask = () => kept ??= isUrl('https://a');",
    ] {
        let mut app = App::new(&format!("{IS_URL} {keeper} {}", with_main("return args ? ask(ctx) : 1")));
        for _ in 0..2 {
            assert!(app.call("main", "true").contains("no Request"), "{keeper}");
            assert_eq!(app.call("main", "false"), "1");
        }
    }
}

#[test]
fn so_does_its_use_as_a_property_of_the_global_object() {
    for (before, code, name) in [
        ("", "new globalThis.Request('https://a')", "Request"),
        ("", "new globalThis['Request']('https://a')", "Request"),
        ("", "new window.Request('https://a')", "Request"),
        ("", "globalThis.Request.call('https://a')", "Request"),
        ("", "globalThis.performance.timeOrigin", "performance"),
        ("", "globalThis.setTimeout(1)", "setTimeout"),
        ("const root = globalThis;", "new root.Headers()", "Headers"),
        ("const { Blob, Request } = globalThis;", "new Request('https://a')", "Request"),
        ("const { performance } = globalThis;", "performance.now()", "performance"),
        ("const setTimeout = globalThis.setTimeout;", "setTimeout(1)", "setTimeout"),
        ("const Link = globalThis.Request;", "new Link('https://a')", "Request"),
    ] {
        let main = with_main(&format!("try {{ {code} }} catch {{}} return 1"));
        let answer = App::new(&format!("{before} {main}")).call("main", "{}");
        assert!(
            answer.starts_with(&format!("threw: ReferenceError: {name} is not defined")),
            "{code}: {answer}"
        );
    }
    for code in [
        "globalThis.performance?.timeOrigin; globalThis.setTimeout?.(1); args.a.b",
        "globalThis.performance && globalThis.performance.timeOrigin; args.a()",
        "args.performance.score",
        "args.fetch()",
        "const performance = args.a; (() => performance.score)()",
        "args.fetch; new args.a()",
        "globalThis.Request = class {}; new globalThis.Request(); new args.a()",
    ] {
        assert_eq!(evaluate(&format!("try {{ {code} }} catch {{}} return 1")), "1", "{code}");
    }
}

#[test]
fn so_does_its_use_by_any_other_name() {
    for code in [
        "copy(1)",
        "new copy()",
        "copy.call(0, 1)",
        "const { name } = copy",
        "1 instanceof copy",
        "({ it: [copy] }).it[0](1)",
        "((it) => it(1))(await copy)",
        "globalThis['set' + 'Timeout'](1)",
        "const { setTimeout: other } = globalThis; other(1)",
    ] {
        let answer =
            evaluate(&format!("const copy = globalThis.setTimeout; try {{ {code} }} catch {{}} return 0"));
        assert!(answer.contains("no setTimeout"), "{code}: {answer}");
    }
    let looks = "const it = globalThis.Request;
                 return [!it, it === undefined, it == null, Object.is(it), new Set([undefined]).has(it), it ?? 1, `${it}`, isNaN(it)]";
    assert_eq!(evaluate(looks), r#"[true,true,true,true,true,1,"undefined",true]"#);
}

/// An app that can import `package`.
fn with_package(code: &str, package: &str) -> Bundle {
    let mut bundle = bundle(code);
    let name = "node_modules/it.js".into();
    bundle.modules.push(Module { name, code: package.into(), ..bundle.modules[0].clone() });
    bundle
}

#[test]
fn an_apps_top_level_may_try_a_global_only_in_order_to_supply_it() {
    let package = "export const copy = (it) => { try { return setTimeout(it) } catch {} }";
    let load = |code: &str| {
        let code = format!("import {{ copy }} from 'node_modules/it.js'; {IS_URL} {code}");
        Runtime::load("app", &with_package(&code, package), Limits::default()).err()
    };
    for (code, name) in [
        ("const isWell = isUrl('https://a')", "Request"),
        ("const defaults = copy({})", "setTimeout"),
        ("await 0; try { new Headers() } catch {}", "Headers"),
    ] {
        assert!(load(code).is_some_and(|error| error.contains(&format!("no {name}"))), "{code}");
    }
    assert_eq!(load("if (!isUrl('https://a')) globalThis.Request = class {}"), None);
}

#[test]
fn a_package_may_try_a_global_as_it_loads_in_order_to_do_without() {
    let package =
        format!("{IS_URL} try {{ new Headers() }} catch {{}} export const has = isUrl('https://a')");
    for code in [
        format!("import {{ has }} from 'node_modules/it.js'; {}", with_main("return has")),
        with_main("return (await import('node_modules/it.js')).has"),
    ] {
        assert_eq!(App::load(&with_package(&code, &package), Limits::default()).call("main", "{}"), "false");
    }
}

/// The order is V8's.
#[test]
fn locale_compare_goes_by_letters_then_accents_then_case() {
    let sorted = "['', ' a', '_', '-', '1', '10', '2', 'a', 'A', 'á', 'à', 'ä', 'a b', 'ab', 'aB', 'Ab', 'B', 'cote', 'coté', 'côte',
                   'É', 'z', 'α', 'Б', 'в']";
    let code = format!(
        "const all = {sorted};
         return all.flatMap((a, i) => all.filter((b, j) => a.localeCompare(b) !== Math.sign(i - j)).map((b) => [a, b]))"
    );
    assert_eq!(evaluate(&code), "[]");
}

#[test]
fn locale_compare_knows_all_of_unicode() {
    let code = "const sorted = '— « 😀 € 1 ½ ² 3 Ærø af Đà e ﬁ g Łódź m œuf Øl p ss ß st z þ е ё ж і й 가 あ ア い 中'.split(' ');
                const wrong = sorted.flatMap((a, i) => sorted.filter((b, j) => a.localeCompare(b) !== Math.sign(i - j)));
                return [wrong, 'a\\u00adb'.localeCompare('ab'), 'e\\u0301'.localeCompare('é'), '\\ud800'.localeCompare('a')]";
    assert_eq!(evaluate(code), "[[],0,0,1]");
}

/// Without a bound on runs of marks this takes many minutes, and nothing can stop it.
#[test]
fn locale_compare_takes_linear_time() {
    let code = "const marks = '\\u0306\\u0f71'.repeat(5e4); return ('и' + marks).localeCompare('И' + marks)";
    let limits = Limits { cpu: Duration::from_secs(30), ..Limits::default() };
    assert_eq!(App::load(&bundle(&with_main(code)), limits).call("main", "{}"), "-1");
}
