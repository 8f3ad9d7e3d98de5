//! The web's globals keep to the rules of calls. `bundler/tests/packages/web` compares their answers with Node's.

mod support;

use std::collections::BTreeSet;
use std::time::Duration;

use hence_runtime::{Limits, Step};
use hence_wire::message::invoke::Module;
use support::{App, bundle, evaluate, with_main};

const DERIVE: &str = "
    const utf8 = (text) => new TextEncoder().encode(text);
    const password = await crypto.subtle.importKey('raw', utf8('Password'), 'PBKDF2', false, ['deriveBits']);
    const how = { name: 'PBKDF2', hash: 'SHA-256', salt: utf8('NaCl'), iterations: args };
    return new Uint8Array(await crypto.subtle.deriveBits(how, password, 64)).toHex()";

fn deriver(limits: Limits) -> App {
    App::load(&bundle(&with_main(DERIVE)), limits)
}

fn count_answers(code: &str, calls: usize) -> usize {
    let mut bundle = bundle(code);
    let code = "export const draw = (count) => crypto.getRandomValues(new Uint8Array(count))".into();
    bundle.modules.push(Module { name: "node_modules/it.js".into(), code, mappings: Vec::new() });
    let mut app = App::load(&bundle, Limits::default());
    let answers = BTreeSet::from_iter((0..calls).map(|_| app.call("main", "{}")));
    assert!(answers.iter().all(|it| !it.starts_with("threw")), "{answers:?}");
    answers.len()
}

#[test]
fn a_pool_of_random_bytes_is_refused_unless_it_is_allowed_and_each_call_fills_it() {
    let take = with_main(
        "if (used >= pool.length) { crypto.getRandomValues(pool); used = 0 } return pool.slice(used, used += 16).toHex()",
    );
    let empty = "const pool = new Uint8Array(1024); let used = 1024;";
    assert_eq!(count_answers(&format!("{empty} {take}"), 5), 5);
    for pool in [empty, "const pool = crypto.getRandomValues(new Uint8Array(1024)); let used = 0;"] {
        let answer =
            App::as_deployed(&bundle(&format!("{pool} {take}")), Limits::default()).call("main", "{}");
        assert!(answer.contains("which is fixed"), "{pool}: {answer}");
    }
}

#[test]
fn what_a_call_does_to_the_top_levels_objects_ends_with_it() {
    let top = "const url = new URL('https://a/?b=1'), { searchParams } = url, pool = new Uint8Array(8), decoder = new TextDecoder();";
    let main = with_main(
        "const before = [url.href, pool.toHex(), decoder.decode(Uint8Array.of(0xa9, 0xc3), { stream: true })];
         searchParams.append('c', 2); url.pathname += 'd'; crypto.getRandomValues(pool);
         return [...before, url.href]",
    );
    let mut app = App::new(&format!("{top} {main}"));
    for _ in 0..2 {
        assert_eq!(
            app.call("main", "{}"),
            r#"["https://a/?b=1","0000000000000000","�","https://a/d?b=1&c=2"]"#
        );
    }
}

#[test]
fn a_memo_keeps_nothing_random() {
    let keys = "const how = { name: 'ECDSA', namedCurve: 'P-256', hash: 'SHA-256' }, { subtle } = crypto;
                const make = async () => (await subtle.generateKey(how, true, ['sign'])).privateKey, key = await make();";
    for body in [
        "crypto.randomUUID()",
        "crypto.getRandomValues(new Uint8Array(16)).toHex()",
        "subtle.exportKey('jwk', await make())",
        "new Uint8Array(await subtle.sign(how, key, new Uint8Array())).toHex()",
    ] {
        let code =
            format!("{keys} const it = memo(async () => {body}); {}", with_main("return it.get(ctx, 1)"));
        assert_eq!(count_answers(&code, 5), 5, "{body}");
    }
}

#[test]
fn a_calls_random_bytes_are_its_hosts() {
    let code = "return [crypto.randomUUID(), crypto.getRandomValues(new Uint32Array(3)).join()]";
    assert!(evaluate(code).starts_with('['));
    assert_eq!(evaluate(code), evaluate(code));
}

/// The answer is RFC 7914's.
#[test]
fn many_rounds_of_pbkdf2_run_only_where_they_hold_nobody_up() {
    let patient = Limits { cpu: Duration::from_secs(600), ..Limits::default() };
    let mut shared = deriver(Limits { slice: Some(patient.cpu), ..patient });
    assert_eq!(shared.start("main", "80000").1, Step::OverSlice);
    assert!(matches!(shared.start("main", "1").1, Step::Done(_)));
    assert_eq!(deriver(patient).call("main", "80000"), r#""4ddcd8f60b98be21""#);
}

#[test]
fn the_limits_stop_natives() {
    let mut app = deriver(Limits { cpu: Duration::from_millis(50), ..Limits::default() });
    assert!(app.call("main", "4000000000").contains("CPU"));
    let code = "const text = 'a'.repeat(1 << 20); return `${new URLSearchParams(Array(64).fill([text, text]))}`.length";
    let limits = Limits { cpu: Duration::from_secs(600), memory_bytes: 16 << 20, ..Limits::default() };
    assert!(App::load(&bundle(&with_main(code)), limits).call("main", "{}").contains("memory"));
}

#[test]
fn a_clone_of_a_value_that_was_read_can_be_changed() {
    let code = with_main(
        "registers.put(ctx, 'a', { list: [1] });
         const copies = structuredClone([await registers.get(ctx, 'a'), await it.get(ctx, 0), { list: await it.get(ctx, 1) }]);
         return copies.map(({ list }) => (list.push(2), list))",
    );
    let mut app = App::new(&format!("const it = memo((ctx, n) => n ? [1] : {{ list: [1] }}); {code}"));
    for _ in 0..3 {
        assert_eq!(app.call("main", "{}"), "[[1,2],[1,2],[1,2]]");
    }
}

#[test]
fn what_json_would_empty_cannot_be_stored() {
    let key = "await crypto.subtle.generateKey({ name: 'HMAC', hash: 'SHA-256' }, true, ['sign'])";
    for value in
        ["new URLSearchParams('a=1')", key, "await crypto.subtle.digest('SHA-256', new Uint8Array())"]
    {
        let answer = evaluate(&format!("registers.put(ctx, 'a', {value})"));
        assert!(answer.contains("must be JSON"), "{value}: {answer}");
    }
    assert_eq!(
        evaluate("registers.put(ctx, 'a', new URL('http://a')); return registers.get(ctx, 'a')"),
        r#""http://a/""#
    );
}

#[test]
fn an_app_has_only_the_groups_that_it_names() {
    let code = "return ['U RL', 'Text Decoder', 'cry pto'].map((it) => it.replace(' ', '') in globalThis)";
    assert_eq!(evaluate(code), "[false,false,false]");
    assert_eq!(evaluate(&format!("const BASE_URL = TextEncoder; {code}")), "[false,true,false]");
    assert!(evaluate("try { new globalThis['UR' + 'L']('a:b') } catch {}").contains("in one piece"));
}

/// Node 20 differs here, so the comparison with it leaves these out.
#[test]
fn paths_of_other_schemes_end_as_the_url_standard_says() {
    for (url, path) in
        [("postgres://host/..", "/"), ("postgres://host/a/%2e.", "/"), ("mailto:a b ?c", "a b%20")]
    {
        assert_eq!(evaluate(&format!("return new URL('{url}').pathname")), format!("{path:?}"));
    }
}

#[test]
fn a_walk_over_parameters_goes_on_after_a_break() {
    let body = "const walk = new URLSearchParams('a=1&b=2').keys(), [first] = walk; return [first, ...walk]";
    assert_eq!(evaluate(body), r#"["a","b"]"#);
}

#[test]
fn a_key_is_refused_for_the_right_reason() {
    let rsa = |bytes: usize, e: &str| {
        format!(
            "'jwk', {{ kty: 'RSA', n: number({bytes}), e: '{e}', d: number({bytes}),
               ...Object.fromEntries(['p', 'q', 'dp', 'dq', 'qi'].map((it) => [it, number({bytes} / 2)])) }},
             {{ name: 'RSA-PSS', hash: 'SHA-256' }}, false, ['sign']"
        )
    };
    let hmac = "'raw', new Uint8Array(4), { name: 'HMAC', hash: 'SHA-256', length: 256 }, false, ['sign']";
    let point = "'raw', new Uint8Array(65).fill(4), { name: 'ECDSA', namedCurve: 'P-256' }, true, ['verify']";
    let answers = [&rsa(320, "AQAB"), &rsa(256, "Aw"), &rsa(256, "AQAB"), hmac, point].map(|arguments| {
        evaluate(&format!(
            "const number = (bytes) => new Uint8Array(bytes).fill(255).toBase64();
             return crypto.subtle.importKey({arguments}).then(() => 'a key', (error) => error.name)"
        ))
    });
    let expected = ["NotSupportedError", "NotSupportedError", "DataError", "DataError", "DataError"];
    assert_eq!(answers, expected.map(|it| format!("{it:?}")));
}

#[test]
fn a_modulus_is_exported_without_a_leading_zero() {
    let body =
        "const n = new Uint8Array(257).fill(255, 1).toBase64(), how = { name: 'RSA-PSS', hash: 'SHA-256' };
        const key = await crypto.subtle.importKey('jwk', { kty: 'RSA', n, e: 'AQAB' }, how, true, ['verify']);
        return (await crypto.subtle.exportKey('jwk', key)).n.slice(0, 4)";
    assert_eq!(evaluate(body), r#""____""#);
}
