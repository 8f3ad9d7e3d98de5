//! A new id is new, or the call is refused.

mod support;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hence_runtime::{Limits, Step};
use hence_wire::message::invoke::Outcome;
use support::{App, bundle, with_modules};

/// As packages keep them: a counter, a table and a set.
const GENERATORS: [&str; 3] = [
    "let n = Math.random(); export const next = () => n++",
    "const table = Float64Array.from([0], Math.random); export const next = () => table[0]++",
    "const id = Math.random(), all = new Set(); export const next = () => id + all.add({}).size",
];

#[test]
fn a_generator_that_the_top_level_seeded_gives_no_two_calls_the_same_number() {
    for generator in GENERATORS {
        for body in ["next()", "counters.get(ctx, ctx.uuid()).then(next)", "ctx.call(inner)", "kept.get(ctx)"]
        {
            let code = format!(
                "import {{ next }} from 'node_modules/ids'; const kept = memo(next);
                 export const inner = query(next), main = query((ctx) => {body})"
            );
            let mut app =
                App::load(&with_modules(&code, &[("node_modules/ids", generator)]), Limits::default());
            app.host.cached = Some(Default::default());
            let numbers = BTreeSet::from_iter((0..3).map(|_| app.call("main", "{}")));
            assert!(
                numbers.len() == 3 && numbers.iter().all(|it| it.parse::<f64>().is_ok()),
                "{body}: {numbers:?}"
            );
            let logs = app.host.logs;
            assert!(logs.len() == 1 && logs[0].starts_with("warn: node_modules/ids drew"), "{logs:?}");
        }
    }
}

#[test]
fn nor_does_a_packages_that_the_app_seeded() {
    let code = "import { from } from 'node_modules/ids'; export const main = query(from(Math.random()))";
    let bundle = with_modules(code, &[("node_modules/ids", "export const from = (n) => () => n++")]);
    let mut app = App::load(&bundle, Limits::default());
    assert_ne!(app.call("main", "{}"), app.call("main", "{}"));
}

#[test]
fn nor_does_one_whose_seed_another_file_drew() {
    let generator =
        "import { draw } from 'node_modules/chance'; let n = draw(); export const next = () => n++";
    let modules = [
        ("node_modules/chance", "export const draw = () => Math.random() + 1"),
        ("node_modules/ids", generator),
    ];
    for next in [&generator.replace("export ", ""), "import { next } from 'node_modules/ids'"] {
        let code = format!("{next}; export const main = query(next)");
        let mut app = App::load(&with_modules(&code, &modules), Limits::default());
        assert_ne!(app.call("main", "{}"), app.call("main", "{}"), "{next}");
    }
}

#[test]
fn such_a_call_loads_no_engine_where_others_would_wait_for_that() {
    let code = "let n = Math.random(); export const main = query(() => n++)";
    let limits = Limits { slice: Some(Duration::from_millis(500)), ..Limits::default() };
    assert_eq!(App::load(&bundle(code), limits).start("main", "{}").1, Step::OverSlice);
}

#[test]
fn a_call_that_changes_nothing_shares_a_seeded_top_level() {
    let code = "import { seed } from 'node_modules/ids';
        export const main = query(() => (Math.random(), seed()))";
    let package = format!("{}; export const seed = () => n", GENERATORS[0]);
    let mut app = App::load(&with_modules(code, &[("node_modules/ids", &package)]), Limits::default());
    assert_eq!(app.call("main", "{}"), app.call("main", "{}"));
    assert_eq!(app.host.logs, [""; 0]);
}

/// An app that imports `next` from a package.
fn with_ids(package: &str, code: &str) -> App {
    let code = format!("import {{ next }} from 'node_modules/ids'; {code}");
    let class = "export class Generator { next() { return String(this.state++) } }";
    let modules = [("node_modules/ids", package), ("node_modules/generator", class)];
    App::load(&with_modules(&code, &modules), Limits::default())
}

const SEEDED: &str = "import { Generator } from 'node_modules/generator';
    const it = new Generator(); it.state = Math.random(); export const next = () => it.next()";
const COUNTER: &str = "let n = 0; export const next = () => 'o' + ++n";
const PUT: &str = "export const main = mutation((ctx) => maps.put(ctx, 'all', next(), 1));";

#[track_caller]
fn assert_refused(answer: &str, case: &str) {
    assert!(
        answer.starts_with("threw: ") && answer.contains("generator in node_modules/"),
        "{case}: {answer}"
    );
}

#[test]
fn a_generator_may_be_in_another_file_than_its_seed() {
    let code = "export const main = mutation((ctx, _, id = next()) => (maps.put(ctx, 'all', id, 1), id))";
    let mut app = with_ids(SEEDED, code);
    assert_eq!(BTreeSet::from([(); 3].map(|()| app.call("main", "{}"))).len(), 3);
}

#[test]
fn a_write_under_an_id_that_every_call_would_get_is_refused() {
    for package in [
        COUNTER,
        "let last = '0'; export const next = () => last = (parseInt(last, 36) + 1).toString(36)",
        "let seed = Date.now() % 2147483646 + 1; export const next = () => String(seed = seed * 16807 % 2147483647)",
        "const all = new Set(); export const next = () => String(all.add({}).size)",
        "export const next = () => String(globalThis.n = (globalThis.n ?? 0) + 1)",
        "const unrelated = Math.random(); let n = 0; export const next = () => String(++n)",
        "const unrelated = Math.random(); for (let n = 0; n < 2e5; n++); let n = Date.now(); export const next = () => String(n++)",
        "let last = 0, n = 0; export function next() {
           const now = Date.now();
           if (now < last) throw Error('the clock went back');
           n = now == last ? n + 1 : 0; last = now;
           return `${now}-${n}`;
         }",
    ] {
        assert_refused(&with_ids(package, PUT).call("main", "{}"), package);
    }
}

#[test]
fn so_it_is_however_the_id_reaches_the_write() {
    for body in [
        "registers.put(ctx, next(), 1)",
        "sets.add(ctx, 'all', next())",
        "sets.add(ctx, `shard ${Math.random() * 4 | 0}`, next())",
        "(globalThis.save ??= (id) => registers.put(ctx, id, 1))(next())",
        "if (globalThis.seen) return; globalThis.seen = true; registers.put(ctx, next(), 1)",
        "feeds.appendMany(ctx, ['all', next()], 1)",
        "registers.put(ctx, ctx.uuid(), 1); registers.put(ctx, next(), 1)",
        "const id = next(); await counters.get(ctx, id); registers.put(ctx, id, 1)",
        "const id = ctx.uuid(); registers.put(ctx, id, {}); (await registers.get(ctx, id)).a; sets.add(ctx, 'all', next())",
        "registers.put(ctx, await kept.get(ctx), 1)",
        "registers.put(ctx, await ctx.call(make), 1)",
        "await ctx.call(put, next())",
        "await ctx.call(makeAndPut)",
        "await ctx.call(putFirst, [next(), ctx.uuid()])",
        "registers.put(ctx, await ctx.call(echo, next()), 1)",
        "for (const end = Date.now() + 5; Date.now() < end;); registers.put(ctx, next(), 1)",
    ] {
        let code = format!(
            "const kept = memo(next);
             export const make = query(next), put = mutation((ctx, id) => registers.put(ctx, id, 1));
             export const echo = query((ctx, it) => it), putFirst = mutation((ctx, [id]) => ctx.call(put, id));
             export const makeAndPut = mutation((ctx) => registers.put(ctx, next(), 1));
             export const main = mutation(async (ctx) => {{ {body} }})"
        );
        let mut app = with_ids(COUNTER, &code);
        app.host.cached = Some(Default::default());
        for _ in 0..2 {
            assert_refused(&app.call("main", "{}"), body);
        }
    }
}

#[test]
fn a_mutation_may_say_that_its_ids_are_meant_to_repeat() {
    let code = "export const main = mutation({ repeatsIds: true }, (ctx) => maps.put(ctx, 'all', next(), 1));
        export const outer = mutation((ctx) => (next(), ctx.call(main)))";
    let mut app = with_ids(COUNTER, code);
    assert_eq!([app.call("main", "{}"), app.call("outer", "{}")], ["null"; 2]);
}

#[test]
fn other_changes_to_the_top_level_are_not_refused_and_apply_once() {
    let pool = "let pool = []; export function next() {
          if (!pool.length) pool = [...crypto.getRandomValues(new Uint32Array(16))];
          return String(pool.pop());
        }";
    for (package, body) in [
        (COUNTER, "registers.put(ctx, 'last', next())"),
        (COUNTER, "registers.put(ctx, ctx.uuid() + next(), 1)"),
        (COUNTER, "next(); registers.put(ctx, `shard ${Math.random() < 0.9}`, 1)"),
        (COUNTER, "next(); registers.put(ctx, String(Date.now()), 1)"),
        (COUNTER, "if (next() == 'o1') registers.put(ctx, 'first', 1)"),
        (COUNTER, "if (next() != 'o1') throw 0; registers.put(ctx, 'first', 1)"),
        (COUNTER, "counters.add(ctx, globalThis.seen ? 'hit' : 'miss', 1); globalThis.seen = true"),
        (pool, "registers.put(ctx, next(), 1)"),
        (pool, "registers.put(ctx, String(next() % 2), 1)"),
        ("let made; export const next = () => made ??= 'one'", "registers.put(ctx, next(), 1)"),
    ] {
        let code = format!(
            "export const main = mutation((ctx) => {{ {body}; counters.add(ctx, 'n', 1); return counters.get(ctx, 'n') }})"
        );
        let mut app = with_ids(package, &code);
        for count in 1..=30 {
            assert_eq!(app.call("main", "{}"), count.to_string(), "{body}");
        }
    }
}

#[test]
fn a_calls_memos_do_not_share_a_seeds_values() {
    for ids in ["await kept.getMany(ctx, [1, 2, 3])", "[next(), await kept.get(ctx)]"] {
        let code = format!(
            "const kept = memo(next);
             export const main = mutation(async (ctx) => {{ for (const id of {ids}) maps.put(ctx, 'all', id, 1) }});
             export const show = query(async (ctx) => {ids})"
        );
        for function in ["main", "show"] {
            assert_refused(&with_ids(SEEDED, &code).call(function, "{}"), ids);
        }
    }
    let code = "let table; const kept = memo((ctx, n) => (table ??= [5, 6])[n]);
        export const main = query((ctx) => (next(), kept.getMany(ctx, [0, 1])))";
    assert_eq!(with_ids(SEEDED, code).call("main", "{}"), "[5,6]");
}

#[test]
fn a_chain_of_callees_that_use_a_seed_does_not_double_at_each_depth() {
    let code = "export const main = mutation(async (ctx, depth) => {
          if (depth > 1) await ctx.call(main, depth - 1);
          registers.put(ctx, next(), 1);
        })";
    let mut app = with_ids(SEEDED, code);
    assert_eq!(app.call("main", "8"), "null");
    let first = app.host.calls;
    assert!(first <= 8 * 9 / 2, "{first} calls");
    assert_eq!(app.call("main", "8"), "null");
    assert_eq!(app.host.calls - first, 8);
}

#[test]
fn so_it_is_if_another_executor_ran_the_memo() {
    let code = "const inner = memo(next), outer = memo((ctx) => inner.get(ctx));
        export const warm = query(async (ctx) => void await outer.get(ctx));
        export const main = mutation(async (ctx) => registers.put(ctx, await outer.get(ctx), 1))";
    let (mut other, mut app) = (with_ids(COUNTER, code), with_ids(COUNTER, code));
    assert_eq!(other.call("warm", "{}"), "null");
    app.host.memoizer = other.host.memoizer.take();
    assert_refused(&app.call("main", "{}"), "recalled");
}

#[test]
fn so_it_is_if_what_a_callee_read_is_on_another_machine() {
    let code = "export const open = mutation((ctx) => registers.put(ctx, 'shop', { prefix: 'p' }));
        export const make = query(async (ctx) => (await registers.get(ctx, 'shop')).prefix + next());
        export const main = mutation(async (ctx) => sets.add(ctx, 'all', await ctx.call(make)))";
    let mut app = with_ids(COUNTER, code);
    app.call("open", "{}");
    app.host.cached = Some(Default::default());
    let (call, _) = app.start("main", "{}");
    let (callee, ..) = app.host.callees.pop().unwrap();
    app.host.has_repeats = true;
    let step = app.runtime.settle(call, callee, Outcome::Returned(r#""po1""#.into()), &mut app.host);
    assert!(matches!(app.finish(call, step), Outcome::Threw(why) if why.contains("writes under an id")));
}

#[test]
fn so_it_is_if_the_call_needs_a_key_that_it_picks_at_random() {
    let code = "export const hire = mutation((ctx) => { for (let n = 0; n < 999; n++) registers.put(ctx, `${n}`, {}) });
        export const main = mutation(async (ctx) => {
          (await registers.get(ctx, `${Math.random() * 999 | 0}`)).name;
          sets.add(ctx, 'all', next());
        })";
    let mut app = with_ids(COUNTER, code);
    app.call("hire", "{}");
    app.host.cached = Some(Default::default());
    assert_refused(&app.call("main", "{}"), "a cold key");
}

#[test]
fn so_it_is_after_a_loop_that_fills_a_new_key() {
    let code = "export const main = mutation(async (ctx) => {
          for (const hand = ctx.uuid(); await sets.size(ctx, hand) < 5;) sets.add(ctx, hand, `${Math.random()}`);
          sets.add(ctx, 'all', next());
        })";
    let mut app = with_ids(COUNTER, code);
    app.host.cached = Some(Default::default());
    assert_refused(&app.call("main", "{}"), "a new key");
}

#[test]
fn so_it_is_if_a_key_that_the_call_read_has_left_the_cache() {
    let code = "export const stock = mutation((ctx) => registers.put(ctx, 'tea', 1)), quote = query(() => 1);
        export const main = mutation(async (ctx) => {
          if (await registers.get(ctx, 'tea') && await ctx.call(quote)) sets.add(ctx, 'all', next());
        })";
    let mut app = with_ids(COUNTER, code);
    app.call("stock", "{}");
    let (call, step) = app.start("main", "{}");
    app.host.cached = Some(Default::default());
    assert!(matches!(app.finish(call, step), Outcome::Threw(why) if why.contains("writes under an id")));
}

#[test]
fn such_an_id_is_not_left_for_a_later_call_to_write_under() {
    let uncounted = "const all = new Set(); export const next = () => 'o' + all.add({}).size";
    for (name, function) in [
        ("main", "query(next)"),
        ("main", "mutation(next)"),
        ("main", "query(() => ({ cart: { token: next() } }))"),
        ("main", "query(() => ({ orderId: Number(next().slice(1)) }))"),
        ("main", "query(() => ({ ids: [next(), next()] }))"),
        ("newId", "query(() => Number(next().slice(1)))"),
        ("main", "query((ctx) => kept.get(ctx))"),
        ("main", "query((ctx) => ctx.call(make))"),
        ("main", "mutation((ctx) => registers.put(ctx, 'ada', { cartId: next() }))"),
        ("main", "mutation((ctx) => feeds.append(ctx, 'all', { id: next(), text: 'hello' }))"),
    ] {
        for package in [COUNTER, uncounted] {
            let code = format!(
                "const kept = memo(next); export const make = query(() => next()), {name} = {function}"
            );
            let mut app = with_ids(package, &code);
            for _ in 0..2 {
                assert_refused(&app.call(name, "{}"), function);
            }
        }
    }
}

#[test]
fn a_query_that_has_passed_is_refused_once_it_gives_such_an_id() {
    let mut app =
        with_ids(COUNTER, "export const main = query((ctx, given, made = next()) => given ?? made)");
    assert_eq!(app.call("main", r#""o7""#), r#""o7""#);
    assert_refused(&app.call("main", "null"), "with no id given");
}

#[test]
fn counts_texts_and_the_numbers_of_a_lists_items_are_returned() {
    for (body, result) in [
        ("++n", "1"),
        ("({ paid: ++n, note: `call ${n}` })", r#"{"paid":1,"note":"call 1"}"#),
        ("['a', 'b'].map(() => ({ id: next() }))", r#"[{"id":"o1"},{"id":"o2"}]"#),
        ("text += 'u1'", r#""u1""#),
        ("({ id: [n, n = 7][0] })", r#"{"id":0}"#),
        ("({ id: n = 1 - n })", r#"{"id":1}"#),
    ] {
        let code = format!("let n = 0, text = ''; export const main = query(() => {body})");
        assert_eq!(with_ids(COUNTER, &code).call("main", "{}"), result);
    }
    let code = "export const main = query({ repeatsIds: true }, next)";
    assert_eq!(with_ids(COUNTER, code).call("main", "{}"), r#""o1""#);
}

#[test]
fn a_query_whose_memo_fills_a_cache_does_not_run_that_again_each_time() {
    let code = "let made; const kept = memo(async (ctx) => ({ id: made ??= await counters.get(ctx, 'n') }));
        export const main = query((ctx) => kept.get(ctx))";
    for draw in ["", "Math.random();"] {
        let mut app = with_ids(&format!("{draw} export const next = 0"), code);
        let reads = [(); 4].map(|()| (app.call("main", "{}"), app.host.reads));
        assert_eq!(reads[1], reads[3]);
    }
}

#[test]
fn a_choice_among_few_ids_is_not_refused_by_chance() {
    let pool = "let pool = []; export const next = () => (pool[0] ? pool : pool = [Math.random(), Math.random()]).pop()";
    for (package, id, calls) in [
        ("let n = Math.random() * 1e9 | 0; export const next = () => n++", "next() % 2", 40),
        (pool, "(next(), Math.random() < 0.02)", 2000),
    ] {
        let mut app = with_ids(
            package,
            &format!("export const main = mutation((ctx) => counters.add(ctx, String({id}), 1))"),
        );
        (0..calls).for_each(|_| assert_eq!(app.call("main", "{}"), "null"));
    }
}

#[test]
fn callees_that_fill_a_cache_are_not_tried_again_at_each_depth() {
    let code = "let made; export const main = mutation(async (ctx, depth) => {
          registers.put(ctx, made ??= 'one', await counters.get(ctx, 'n'));
          return depth > 1 ? 1 + await ctx.call(main, depth - 1) : 1;
        })";
    let mut app = App::new(code);
    assert_eq!((app.call("main", "20"), app.host.reads), ("20".into(), 3 * 20));
}

#[test]
fn nor_are_those_with_large_arguments() {
    let code = "let made; export const read = query((ctx) => counters.get(ctx, 'n'));
        export const main = mutation((ctx) => ctx.call(read, made ??= 'x'.repeat(70000)))";
    let mut app = App::new(code);
    assert_eq!((app.call("main", "{}"), app.host.reads), ("0".into(), 1));
}

#[test]
#[should_panic(expected = "its callee ran again")]
fn known_issue_callees_with_large_results_are_run_again() {
    let code = "let made; export const read = query(async (ctx) => await counters.get(ctx, 'n') + 'x'.repeat(70000));
        export const main = mutation(async (ctx) => (await ctx.call(read, made ??= {})).length)";
    let mut app = App::new(code);
    assert_eq!(app.call("main", "{}"), "70001");
    assert_eq!(app.host.reads, 1, "its callee ran again");
}

#[test]
fn a_call_that_only_fills_a_cache_shares_a_seeded_top_level() {
    let package = "const seed = Math.random(); export const next = () => seed";
    let mut app = with_ids(package, "let made; export const main = query(() => (made ??= {}, next()))");
    assert_eq!(app.call("main", "{}"), app.call("main", "{}"));
}

#[test]
fn a_generator_whose_state_is_replaced_gives_each_call_its_own_chance() {
    let package =
        "let state = [Math.random()]; export const next = () => (state = [(state[0] + 1e-9) % 1])[0] < 0.5";
    let mut app = with_ids(package, "export const main = query(next)");
    assert_eq!(BTreeSet::from_iter((0..40).map(|_| app.call("main", "{}"))).len(), 2);
}

#[test]
fn a_job_may_have_what_a_call_gathered_at_the_top_level_but_no_counters_id() {
    let scheduling = |arguments| {
        let code = format!(
            "const notes = []; export const job = mutation(() => {{}});
             export const main = mutation((ctx) => {{ notes.push('o1'); ctx.schedule(job, {arguments}) }})"
        );
        with_ids(COUNTER, &code).call("main", "{}")
    };
    assert_eq!(scheduling("{ notes, order: 'o1' }"), "null");
    assert_refused(&scheduling("[ctx.uuid(), next()]"), "a job");
}

/// Each of its slow functions takes a fifth of a call's CPU time, or a two-hundredth for `brief`.
#[allow(clippy::disallowed_methods, reason = "the work must suit this machine")]
fn with_slow_callees(body: &str) -> App {
    let spin = "const spin = (rounds) => { for (let n = 0; n < rounds; n++); };";
    let mut timed = App::new(&format!("{spin} export const main = query(() => spin(1e5))"));
    let time = |_| {
        let began = Instant::now();
        assert_eq!(timed.call("main", "{}"), "null");
        began.elapsed().as_micros()
    };
    let per_ms = 100_000_000 / (0..30).map(time).min().unwrap();
    let code = format!(
        "import {{ next }} from 'node_modules/ids';
         let made;
         {spin}
         const perMs = {per_ms}, work = () => spin(60 * perMs);
         const often = async (count, step) => {{ for (let n = 0; n < count; n++) await step(n) }};
         const kept = memo(() => (made ??= {{}}, work())), hold = () => new Uint8Array(80 << 20);
         export const slow = query(work), brief = query(() => spin(1.5 * perMs)), large = query(() => void hold());
         export const chain = query((ctx, left) => (work(), left ? ctx.call(chain, left - 1) : null));
         export const size = query(() => hold().length);
         export const countDown = query((ctx, left) => (work(), left ? ctx.call(countDown, left - 1) : 0));
         export const slowFresh = query((ctx, skips) => (work(), skips === true ? null : ctx.uuid()));
         export const open = mutation((ctx, name) => (work(), registers.put(ctx, name, ctx.uuid())));
         export const putLarge = mutation((ctx, id) => registers.put(ctx, id, hold().length));
         export const make = query(next), fresh = query((ctx) => ctx.uuid()), warm = query((ctx, n) => kept.get(ctx, n));
         export const put = mutation((ctx, id) => registers.put(ctx, id, 1));
         export const main = mutation(async (ctx) => {{ const toil = () => often(8, () => ctx.call(slow)); {body} }})"
    );
    let limits = Limits { cpu: Duration::from_millis(300), ..Limits::default() };
    App::load(&with_modules(&code, &[("node_modules/ids", COUNTER)]), limits)
}

#[test]
fn a_counters_id_is_refused_if_the_callees_are_too_much_for_one_run() {
    for body in [
        "await toil(); registers.put(ctx, next(), 1)",
        "await toil(); await ctx.call(put, next())",
        "await toil(); registers.put(ctx, await ctx.call(make), 1)",
        "const id = await ctx.call(make); await toil(); registers.put(ctx, id, 1)",
        "await often(500, () => ctx.call(brief, 'x'.repeat(999))); registers.put(ctx, next(), 1)",
        "const held = hold(); await ctx.call(large); registers.put(ctx, next(), held.length)",
        "await ctx.call(chain, 16); registers.put(ctx, next(), 1)",
    ] {
        assert_refused(&with_slow_callees(body).call("main", "{}"), body);
    }
}

#[test]
fn so_it_is_if_the_memos_are() {
    let mut app =
        with_slow_callees("await often(16, (n) => kept.get(ctx, n)); registers.put(ctx, next(), 1)");
    (0..16).for_each(|n| assert_eq!(app.call("warm", &n.to_string()), "null"));
    assert_refused(&app.call("main", "{}"), "recalled memos");
}

#[test]
fn such_callees_get_no_other_use_of_a_counter_refused() {
    for body in [
        "await often(8, () => ctx.call(slow, next())); registers.put(ctx, 'last', 1)",
        "await often(8, async () => maps.put(ctx, await ctx.call(slowFresh), next(), 1))",
        "await often(8, async (n) => { const id = await ctx.call(slowFresh, !n); if (id) maps.put(ctx, id, next(), 1) })",
        "await often(8, async (n) => maps.put(ctx, await ctx.call(open, `${n}`) ?? await registers.get(ctx, `${n}`), next(), 1))",
        "await toil(); maps.put(ctx, await ctx.call(fresh), next(), 1)",
        "await toil(); await ctx.call(put, await ctx.call(fresh) + await ctx.call(make))",
    ] {
        assert_eq!(with_slow_callees(body).call("main", "{}"), "null", "{body}");
    }
}

#[test]
#[should_panic(expected = "out of reach")]
fn known_issue_a_counters_id_in_a_callee_that_fits_in_no_check_is_not_refused() {
    let mut app =
        with_slow_callees("const held = hold(); await ctx.call(putLarge, next()); return held.length");
    assert_refused(&app.call("main", "{}"), "out of reach");
}

#[test]
#[should_panic(expected = "its result may have had a part")]
fn known_issue_an_id_after_a_callee_that_is_large_and_has_a_result_is_not_refused() {
    let body = "const held = hold(); await ctx.call(size); registers.put(ctx, next(), held.length)";
    assert_refused(&with_slow_callees(body).call("main", "{}"), "its result may have had a part");
}

#[test]
#[should_panic(expected = "its result may have had a part")]
fn known_issue_an_id_after_a_callee_that_is_slow_and_has_a_result_is_not_refused() {
    let body = "await ctx.call(countDown, 16); registers.put(ctx, next(), 1)";
    assert_refused(&with_slow_callees(body).call("main", "{}"), "its result may have had a part");
}

#[test]
#[should_panic(expected = "taken for a label")]
fn known_issue_a_stored_id_that_is_not_named_as_one_is_not_refused() {
    let code = "export const open = mutation((ctx, user) => registers.put(ctx, user, { cart: next() }));
        export const add = mutation(async (ctx, user) => sets.add(ctx, (await registers.get(ctx, user)).cart, 'tea'))";
    let mut app = with_ids(COUNTER, code);
    assert_ne!(["open", "add"].map(|it| app.call(it, r#""ada""#)), ["null"; 2], "taken for a label");
}

#[test]
#[should_panic(expected = "it was taken for a count")]
fn known_issue_a_count_that_a_client_takes_for_an_id_is_not_refused() {
    let code = "let count = 0; export const next = query(() => ++count);
        export const save = mutation((ctx, id) => registers.put(ctx, String(id), 1))";
    let mut app = App::new(code);
    let id = app.call("next", "{}");
    assert_ne!(app.call("save", &id), "null", "it was taken for a count");
}

#[test]
#[should_panic(expected = "it was loaded again")]
fn known_issue_an_apps_own_draw_has_it_loaded_again_for_a_packages_cache() {
    let code = "const instance = Math.random(); export const main = query(() => (next(), instance))";
    let mut app = with_ids("let made; export const next = () => made ??= {}", code);
    assert_eq!(app.call("main", "{}"), app.call("main", "{}"), "it was loaded again");
}
