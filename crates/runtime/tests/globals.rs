//! What functions do not have fails loudly.

mod support;

use runtime::{Limits, Runtime};
use support::{App, bundle, evaluate, with_main};

const IS_URL: &str = "const isUrl = (text) => { try { new URL(text); return true } catch { return false } };";

#[test]
fn the_use_of_a_missing_global_fails_the_call_even_if_it_is_caught() {
    for (code, name) in [
        ("new URL('https://a')", "URL"),
        ("new TextDecoder()", "TextDecoder"),
        ("await 0; structuredClone(1)", "structuredClone"),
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
    let looks = "try { window } catch {} return [typeof URL, globalThis.Intl, 'A'.toLocaleLowerCase('en'), 1..toLocaleString()]";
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
            assert!(app.call("main", "true").contains("no URL"), "{keeper}");
            assert_eq!(app.call("main", "false"), "1");
        }
    }
}

#[test]
fn a_top_level_may_try_a_global_in_order_to_do_without() {
    let load =
        |code: &str| Runtime::load("app", &bundle(&format!("{IS_URL} {code}")), Limits::default()).err();
    assert!(load("const isWell = isUrl('https://a')").is_some_and(|error| error.contains("no URL")));
    assert_eq!(load("if (!isUrl('https://a')) globalThis.URL = class {}"), None);
    let mut app = App::new(&format!("try {{ new TextDecoder() }} catch {{}} {}", with_main("return 1")));
    assert_eq!(app.call("main", "{}"), "1");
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
