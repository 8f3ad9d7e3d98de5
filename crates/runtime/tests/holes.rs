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

/// Gives a count to every built-in in every place, in a memo and outside one, where the count is not traced.
const EVERY_BUILT_IN: &str = "
    const receivers = [
      (n) => [3, n, 1, 2], (n) => n, (n) => Object(n), (n) => ({ length: n, 0: n, 1: 2 }), (n) => 'a2b1c', (n) => /2|b/g,
      (n) => new Map([[2, n], [1, 1]]), (n) => new Set([2, 0]), (n) => new Date(0), (n) => Uint8Array.of(3, 2, 1, 0),
      (n) => Float64Array.of(3, 2, 1), (n) => new ArrayBuffer(4), (n) => new DataView(Uint8Array.from('123456789').buffer),
      (n) => [n, 1, 2].values(), (n) => (...all) => all, (n) => 7n, (n) => new URLSearchParams('2=a&1=b'),
      ...[Math, Number, String, Array, Object, Reflect, JSON, BigInt, Uint8Array, Float32Array].map((it) => () => it),
      () => ({ parseInt, parseFloat, isNaN, isFinite, encodeURI, structuredClone, btoa, Array, BigInt, Error, RegExp, UTC: Date.UTC }),
    ];
    const lists = (n) => [
      [], [2], [n], [n, 2], [1, n], [1, 0, n], ['2', n], [[n, 2]], [[3, 2, 1], n], [{ n }, null, 1], [{ 2: 1 }, n, n],
      [{ length: n }], [{ valueOf: () => n }], [() => n], [(a, b) => b, n],
    ];
    const methodsOf = (it) => it === null ? [] : [...Object.getOwnPropertyNames(it), ...methodsOf(Object.getPrototypeOf(it))];
    const cases = receivers.flatMap((make) => {
      const isMethod = (name) => { try { return typeof make(0)[name] === 'function' } catch {} };
      return methodsOf(Object(make(0))).filter((name) => isMethod(name) && !/^__|constructor|random|locale/i.test(name)).map((name) => [make, name]);
    });
    const shown = (it) => typeof it === 'bigint' ? `${it}` : typeof it !== 'object' || it === null || Array.isArray(it) ? it
      : it instanceof ArrayBuffer ? [...new Uint8Array(it)] : it instanceof DataView ? shown(it.buffer)
      : Symbol.iterator in it ? [...it] : it instanceof Date || it instanceof Number ? it : [{ ...it }, it.source, it.message];
    const body = async (ctx, [place, list]) => {
      const [make, name] = cases[place], n = await counters.get(ctx, 'a');
      try {
        const receiver = make(n);
        return [n, shown(await receiver[name](...lists(n)[list])), shown(receiver)];
      } catch (error) {
        return [n, error.message];
      }
    };
    const kept = memo((ctx, argument) => (console.log(), body(ctx, argument)));
    export const count = query(() => cases.length);
    export const add = mutation((ctx, amount) => counters.add(ctx, 'a', amount));
    export const differences = query(async (ctx, place) => {
      const found = [];
      for (const list of lists(0).keys()) {
        const [a, b] = [await kept.get(ctx, [place, list]), await body(ctx, [place, list])].map((it) => JSON.stringify(it));
        if (a !== b) found.push([`${cases[place]}`, list, a, b]);
      }
      return found;
    });";

#[test]
fn no_built_in_looks_at_a_number_unnoticed_or_tells_that_it_is_traced() {
    let mut app = App::new(EVERY_BUILT_IN);
    let count: usize = app.call("count", "{}").parse().unwrap();
    assert!(count > 500, "{count}");
    for place in (0..count).map(|place| place.to_string()) {
        for amount in ["2", "-1", "-2", "4", "-3"] {
            app.call("add", amount);
            assert_eq!(app.call("differences", &place), "[]", "case {place}");
        }
    }
    assert!(app.host.logs.len() < count * 15 * 5 * 3 / 4, "few results were kept");
}
