//! Work that a function began and did not await counts with the rest, or the call fails (rule 18).

mod support;

use support::{App, with_main};

/// The outcome of `body`, and then the counters `a` and `b`, which must not depend on what is cached.
fn outcome(body: &str) -> (String, String) {
    let code = with_main(body)
        + "export const count = query((ctx) => counters.getMany(ctx, ['a', 'b']));
           export const late = mutation((ctx) => { counters.get(ctx, 'b').then(() => counters.add(ctx, 'b', 1)) });
           export const fail = mutation((ctx) => { counters.get(ctx, 'b').then(() => { throw new Error('no') }) });";
    let [warm, cold] = [None, Some(Default::default())].map(|cached| {
        let mut app = App::new(&code);
        app.host.cached = cached;
        (app.call("main", "{}"), app.call("count", "{}"))
    });
    assert_eq!(warm.0, cold.0, "{body}");
    assert!(warm.0.starts_with("threw") || warm.1 == cold.1, "{body}: {warm:?} and {cold:?}");
    cold
}

#[test]
fn its_writes_count() {
    for body in [
        "['a', 'b'].forEach(async (id) => { await counters.get(ctx, id); counters.add(ctx, id, 1) })",
        "counters.add(ctx, 'a', 1); ctx.call(late)",
        "ctx.call(late).then(() => counters.add(ctx, 'a', 1))",
        "ctx.call(late); ctx.call(fail).catch(() => counters.add(ctx, 'a', 1))",
        "counters.add(ctx, 'a', 1); return { toJSON() { ctx.call(late); return null } }",
    ] {
        assert_eq!(outcome(body), ("null".into(), "[1,1]".into()), "{body}");
    }
}

#[test]
fn an_error_that_nothing_catches_fails_the_call() {
    for body in [
        "(async () => { await counters.get(ctx, 'a'); throw new Error('no') })()",
        "Promise.reject(new Error('no'))",
        "ctx.call(fail)",
        "await ctx.call(fail)",
    ] {
        let (result, _) = outcome(body);
        assert!(result.starts_with("threw: work that was not awaited failed: "), "{body}: {result}");
        assert!(result.ends_with("no (at index.js:1)") || result.ends_with("no (at index.js:3)"), "{result}");
    }
}

#[test]
fn an_error_may_be_caught_late() {
    let body =
        "const failed = Promise.reject(1); await counters.get(ctx, 'a'); return failed.catch((n) => n)";
    assert_eq!(outcome(body).0, "1");
}
