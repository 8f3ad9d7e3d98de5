//! A number that a memo only copies is written into its result, and one that it looks at makes it run again.

mod support;

use support::App;

/// Has a memo return `result` of a count `n`, as that goes through many values. Each answer must be that of an app
/// which keeps no results. Returns how often the memo ran.
fn runs_of(read: &str, result: &str) -> usize {
    let code = format!(
        "const inner = memo((ctx, it) => [it]), own = memo((ctx, id) => counters.get(ctx, id)); let variable;
         const it = memo(async (ctx, id) => {{ console.log(); const n = await {read}; return {result} }});
         export const main = query((ctx) => it.getMany(ctx, ['a', 'b']).catch((error) => error.message));
         export const add = mutation((ctx, amount) => {{
           counters.add(ctx, 'a', amount); counters.add(ctx, 'a2', -2 * amount); maxima.raise(ctx, 'a', amount);
           sets.add(ctx, 'a', `${{amount}}`); feeds.append(ctx, 'a', 0);
         }});"
    );
    let (mut app, mut plain) = (App::new(&code), App::new(&code));
    plain.host.memoizer = None;
    // The first run waits for its reads.
    app.host.cached = Some(Default::default());
    for amount in ["1", "1", "-2", "9", "1", "-13", "52", "-48"] {
        assert_eq!(app.call("add", amount), plain.call("add", amount));
        assert_eq!(app.call("main", "{}"), plain.call("main", "{}"), "{result}");
    }
    // One was for the id that never changes.
    app.host.logs.len() - 1
}

const COUNT: &str = "counters.get(ctx, id)";

#[test]
fn a_number_that_is_only_copied_is_replaced_with_no_run() {
    for result in [
        "n",
        "[Object(n), +n]",
        "{ text: 'é\"', n, again: [n, { n }], last: id }",
        "{ ...{ n }, is: typeof n, there: n ?? 0 }",
        "(variable = new Map([[id, n]]), [...variable])",
        "Promise.all([counters.get(ctx, `${id}2`), registers.get(ctx, id), n])",
        "{ get n() { return n }, other: { toJSON: () => n } }",
        "[n, await inner.get(ctx, 1.5), await own.get(ctx, 'other') > 0]",
    ] {
        assert_eq!(runs_of(COUNT, result), 1, "{result}");
    }
    for read in [
        "counters.getMany(ctx, ['other', id, `${id}2`])",
        "counters.getMany(ctx, ['é', id])",
        "maxima.get(ctx, id)",
        "sets.size(ctx, id)",
        "feeds.size(ctx, id)",
    ] {
        assert_eq!(runs_of(read, "{ n }"), 1, "{read}");
    }
}

#[test]
fn every_way_to_look_at_a_number_is_noticed() {
    let looks = "n + 1; n - 1; n * 2; n / 2; n % 2; n ** 2; -n; ~n; !n; n | 0; n >>> 1; n < 2; n >= 2; n == 2; n === 2; n !== 2.5 + 7.5;
        n == '2'; n == 2n; n ? 1 : 2; n && 'x'; n || 'x'; `${n}`; n + ''; n.toFixed(); n.toString(2); JSON.stringify({ n });
        ((it) => ++it)(n); ((it) => (it--, it))(n); ((it) => (it += 1, it))(n); Object.is(n, 2); [2].includes(n); [n].indexOf(2);
        [7, 8, 9][n]; 'abc'[n]; ({ [n]: 1 }); n in [1]; new Set([n, 2]).size; new Map([[2, 1]]).has(n); [n, 5].sort(); [n].join();
        Math.max(n, 3); Math.abs(n); Math.floor(n); Math.sign(n); Math.sumPrecise([n]); BigInt(n) > 1n; new Date(n); Float64Array.of(n)[0];
        new Int8Array(1).fill(n)[0]; 'abc'.slice(n); Boolean(n); (() => { switch (n) { case 2: return 1 } })(); Object.groupBy([1], () => n);
        (() => { try { return new Array(n).length } catch {} })(); await inner.get(ctx, n); await inner.get(ctx, { n });
        await own.get(ctx, id); await (async () => feeds.newest(ctx, 'other', n))().catch(() => 0); await counters.get(ctx, id) > 1";
    for look in looks.split("; ").flat_map(|it| it.split(";\n")) {
        assert!(runs_of(COUNT, &format!("[n, {look}, n]")) > 1, "{look}");
    }
}

#[test]
fn a_look_counts_whenever_the_run_takes_it() {
    for result in [
        "[n > 5, await registers.get(ctx, id), n]",
        "[n, { toJSON: () => void registers.get(ctx, id).then(() => { if (n > 5) throw new Error('late') }) }]",
        "Array(300).fill(n)",
    ] {
        assert!(runs_of(COUNT, result) > 1, "{result}");
    }
}

#[test]
fn a_number_that_no_hole_can_take_is_computed() {
    let mut app = App::new(
        "const it = memo(async (ctx) => [await counters.get(ctx, 'a'), 'end']);
         export const main = mutation((ctx, amount) => (counters.add(ctx, 'a', amount), it.get(ctx)));",
    );
    for (amount, sum) in
        [("1", "1"), ("0.5", "1.5"), ("0.5", "2"), ("999999999999", "1000000000001"), ("-1000000000001", "0")]
    {
        assert_eq!(app.call("main", amount), format!("[{sum},\"end\"]"));
    }
}
