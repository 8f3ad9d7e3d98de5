//! What an executor makes of its cache server's answers.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_executor::Executor;
use hence_lattice::{Adds, Elements, Family, Feed, Json, Kind, Op, Origin, Record, Selector, Value, Write};
use hence_runtime::Limits;
use hence_wire::message::append::Append;
use hence_wire::message::invoke::{Invoke, Outcome, Refusal};
use hence_wire::message::miss::Miss;
use hence_wire::message::read::{Unable, Want};
use hence_wire::message::watch::Directory;
use hence_wire::{Machine, Peer, codec};

use crate::rig::{CALLER, Outbox, address, call, call_at, connect_cache, query, request, start, start_among};

const APP: &str = "import { feed, map, memo, mutation, query, register, set } from 'hence';
    const sets = set('sets');
    const count = async (ctx, length) => {
      const all = Array.from({ length }, (_, n) => sets.has(ctx, `${n % 2}`, `${n}`));
      return (await Promise.all(all)).filter((has, n) => has === (n % 5 === 0)).length;
    };
    export const same = query(async (ctx) => (await sets.hasMany(ctx, Array(1000).fill('0'), '0')).length);
    const ids = (length) => Array.from({ length }, (_, n) => `${n}`);
    export const long = query(async (ctx) => (await sets.hasMany(ctx, ids(70_000), 'x'.repeat(1024))).length);
    const pages = register('pages');
    export const often = query(async (ctx) => (await pages.getMany(ctx, Array(2000).fill('a'))).length);
    export const hoard = query(async (ctx) => {
      const all = [];
      while (all.length < 40) all.push(await pages.getMany(ctx, ids(100).map((id) => `${all.length}/${id}`)));
      return all.length;
    });
    export const hoardFew = query(async (ctx) => {
      const all = await pages.getMany(ctx, ids(100));
      for (;;) all.push(new Uint8Array(1 << 20));
    });
    export const sideBySide = query(async (ctx) => (await Promise.all(Array(3e4).fill('a').map((id) => pages.get(ctx, id)))).length);
    export const distinct = query(async (ctx) => (await Promise.all(ids(4e4).map((id) => pages.get(ctx, id)))).length);
    export const endless = query((ctx) => { for (;;) pages.get(ctx, ctx.uuid()) });
    export const unawaited = query((ctx) => { for (let id = 0; id < 2e5; id++) pages.get(ctx, `${id}`) });
    const log = feed('log');
    export const merge = query((ctx) => log.mergeNewest(ctx, ['a'], 2, { with: [8, 9] }));
    export const mergeDeep = query((ctx) => log.mergeNewest(ctx, ['a'], 2));
    export const page = query((ctx) => sets.members(ctx, '0', { limit: 1 }));
    export const further = query(async (ctx) => { while (await pages.get(ctx, ctx.uuid()) === undefined); for (;;); });
    export const holder = query(async (ctx, id) => { const held = new Uint8Array(1 << 20); await pages.get(ctx, id); held[0] });
    export const holders = query(async (ctx) => (await Promise.all(ids(60).map((id) => ctx.call(holder, id)))).length);
    const slow = memo(() => console.log());
    export const someMemos = query(async (ctx) => (await slow.getMany(ctx, ids(30))).length);
    export const manyMemos = query(async (ctx) => (await slow.getMany(ctx, ids(3000))).length);
    const spend = (steps) => ids(steps).forEach(() => console.log());
    const dear = memo(() => spend(14)), roomy = memo(() => new Uint8Array(20 << 20).length), stuck = memo(() => { for (;;); });
    export const lateMemo = query(async (ctx) => { spend(14); await dear.get(ctx); return 1 });
    export const roomyMemo = query(async (ctx) => { const held = new Uint8Array(24 << 20); await roomy.get(ctx); return held[0] });
    const nested = memo(async (ctx, depth) => {
      const held = new Uint8Array(24 << 20);
      return depth && (await nested.get(ctx, depth - 1)) + held[0];
    });
    export const twoMemos = query((ctx) => nested.get(ctx, 1)), deepMemos = query((ctx) => nested.get(ctx, 9));
    export const stuckMemo = query((ctx) => (spend(5), stuck.get(ctx)));
    const greedy = memo(() => { for (const all = []; ; ) all.push(new Uint8Array(1 << 20)) });
    export const greedyMemo = query((ctx) => [new Uint8Array(24 << 20), greedy.get(ctx)][1]);
    const ofPage = memo((ctx) => (console.log(), pages.get(ctx, 'a')));
    export const oneMemo = query((ctx) => ofPage.get(ctx));
    export const oneMemoOften = query(async (ctx) => { for (const _ of ids(100)) await ofPage.get(ctx) });
    const fields = map('fields');
    const pageAfter = (write) => mutation(async (ctx) => {
      for (let n = 100; n < 200; n++) write(ctx, `${n}`);
      throw (await fields.entries(ctx, 'a', { limit: 2 })).map(([name]) => name).join();
    });
    export const pageAfterPuts = pageAfter((ctx, name) => fields.put(ctx, 'a', name, 1));
    export const pageAfterDeletes = pageAfter((ctx, name) => name != '150' && fields.delete(ctx, 'a', name));
    export const twoPages = mutation(async (ctx) => {
      const first = (n) => (fields.delete(ctx, 'a', `${n}`), fields.entries(ctx, 'a', { limit: 2 }));
      for (let n = 100; n < 200; n++) fields.delete(ctx, 'a', `${n}`);
      throw (await Promise.all([first(200), first(201)])).map(([[name]]) => name).join();
    });
    const large = memo(() => 'x'.repeat(1 << 19));
    export const afterUnkept = query(async (ctx) => { await large.get(ctx); for (;;); });
    export const afterMisses = query(async (ctx) => { await pages.get(ctx, 'a'), await slow.get(ctx, 'a'); for (;;); });
    export const catching = query((ctx) => ctx.call(unawaited, {}).catch(() => 'caught'));
    export const anyHolders = query((ctx) => Promise.all(ids(60).map(() => ctx.call(holder, ctx.uuid()))));
    export const nothing = query(() => {}), reader = query((ctx, id) => pages.get(ctx, id));
    const holdAround = async (ctx, id) => { const held = new Uint8Array(1 << 20); await ctx.call(reader, id); held[0] };
    export const outerHolder = query(holdAround);
    const staggered = (work) => query(async (ctx) => {
      const all = [];
      for (const id of ids(60)) all.push(work(ctx, id)), await ctx.call(nothing);
      return (await Promise.all(all)).length;
    });
    export const pipeline = staggered(holdAround), outerHolders = staggered((ctx, id) => ctx.call(outerHolder, id));
    export const few = query((ctx) => count(ctx, 3));
    export const many = query((ctx) => count(ctx, 40_001));";

/// A copy of one member. Each set has the multiples of five.
fn member(want: &Want) -> Option<Value> {
    let Selector::Element(name) = &want.selector else { panic!("it asked for {want:?}") };
    let adds = name.ends_with(['0', '5']).then(|| Adds::only(Stamp::UNSAVED));
    Some(Value::Set(Arc::new(Elements::one(name, adds))))
}

/// Starts the functions together, answers the read of each, and returns their replies.
fn run(
    functions: &[&str],
    mut answer: impl FnMut(&[Want]) -> Result<Vec<Option<Value>>, Unable>,
) -> Vec<Result<Outcome, Refusal>> {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    (0..).zip(functions).for_each(|(id, function)| request(&mut executor, id, function, io));
    connect_cache(&mut executor, io);
    for (server, message) in std::mem::take(&mut io.misses) {
        if let Miss::Read { id, query, .. } = message {
            let (values, timing) = (answer(&query.wants), Default::default());
            executor.receive(server, Miss::Filled { id, values, timing }.into(), io);
        }
    }
    executor.poll(io);
    let replies = io.sent.drain(..).filter_map(|(_, message)| match message {
        Invoke::Reply { reply, .. } => Some(reply.map(|answer| answer.outcome)),
        _ => None,
    });
    replies.collect()
}

#[test]
fn many_parts_of_a_few_keys_are_all_taken() {
    let replies = run(&["many"], |wants| Ok(wants.iter().map(member).collect()));
    assert_eq!(replies, [Ok(Outcome::Returned("40001".into()))]);
}

#[test]
fn a_read_that_is_refused_fails_only_its_own_request() {
    let mut refusal = Some(Err(Unable::NotHere));
    let replies =
        run(&["few", "few"], |wants| refusal.take().unwrap_or(Ok(wants.iter().map(member).collect())));
    assert_eq!(replies, [Err(Refusal::Unavailable), Ok(Outcome::Returned("3".into()))]);
}

#[test]
fn what_is_missed_many_times_is_asked_for_once() {
    let replies = run(&["same"], |wants| {
        assert_eq!(wants.len(), 1);
        Ok(wants.iter().map(member).collect())
    });
    assert_eq!(replies, [Ok(Outcome::Returned("1000".into()))]);
}

#[test]
fn an_answer_may_come_in_several_messages() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    request(&mut executor, 0, "few", io);
    connect_cache(&mut executor, io);
    let Some((server, Miss::Read { id, query, .. })) = io.misses.pop() else { panic!("nothing was missed") };
    let values = |wants: &[Want]| Vec::from_iter(wants.iter().map(member));
    executor.receive(server, Miss::Filling { id, values: values(&query.wants[..2]) }.into(), io);
    let rest = Miss::Filled { id, values: Ok(values(&query.wants[2..])), timing: Default::default() };
    executor.receive(server, rest.into(), io);
    executor.poll(io);
    let Some((_, Invoke::Reply { reply: Ok(answer), .. })) = io.sent.pop() else { panic!("no answer") };
    assert_eq!(answer.outcome, Outcome::Returned("3".into()));
}

/// Takes the one read that has been sent, if there is one.
fn next_read(io: &mut Outbox) -> Option<(Peer, u64, Arc<[Want]>)> {
    io.misses.drain(..).find_map(|(server, message)| match message {
        Miss::Read { id, query, .. } => Some((server, id, query.wants)),
        _ => None,
    })
}

#[test]
fn more_than_a_frame_of_names_is_asked_for_in_several_reads() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    request(&mut executor, 0, "long", io);
    connect_cache(&mut executor, io);
    while let Some((server, id, wants)) = next_read(io) {
        assert!(codec::size(&wants) < codec::MAX_FRAME / 2);
        let (values, timing) = (Ok(wants.iter().map(member).collect()), Default::default());
        executor.receive(server, Miss::Filled { id, values, timing }.into(), io);
        executor.poll(io);
    }
    let Some((_, Invoke::Reply { reply: Ok(answer), .. })) = io.sent.pop() else { panic!("no answer") };
    assert_eq!(answer.outcome, Outcome::Returned("70000".into()));
}

/// No call is billed for them, as that would make its outcome depend on the cache.
#[test]
fn the_names_that_jobs_wait_for_count_towards_the_executors_bound() {
    let io = &mut Outbox::default();
    let limits = Limits { cpu: Duration::from_secs(60), memory_bytes: 12 << 20, ..Limits::default() };
    let mut executor = start(APP, limits, io);
    (0..6).for_each(|id| request(&mut executor, id, "long", io));
    connect_cache(&mut executor, io);
    for _ in 0..4 {
        io.now = io.now + Duration::from_millis(25);
        executor.poll(io);
    }
    let is_refusal = |it: &Invoke| matches!(it, Invoke::Reply { reply: Err(Refusal::Overloaded(_)), .. });
    let replies = Vec::from_iter(io.sent.iter().filter(|(_, it)| matches!(it, Invoke::Reply { .. })));
    assert!(!replies.is_empty() && replies.iter().all(|(_, it)| is_refusal(it)), "{replies:?}");
}

/// As a cached one is, so the call fits either way.
#[test]
fn a_copy_that_is_read_many_times_is_decoded_once() {
    let page = Value::Register(Some(format!(r#"["{}"]"#, "x".repeat(100_000)).as_str().into()));
    let replies = run(&["often"], |_| Ok(vec![Some(page.clone())]));
    assert_eq!(replies, [Ok(Outcome::Returned("2000".into()))]);
}

/// The decoded values that the executor keeps are billed to no call, but those that only a call holds are.
#[test]
fn a_call_cannot_hold_copies_without_bound() {
    let page = Value::Register(Some(format!(r#"["{}"]"#, "x".repeat(100_000)).as_str().into()));
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    request(&mut executor, 0, "hoard", io);
    connect_cache(&mut executor, io);
    while let Some((server, id, wants)) = next_read(io) {
        let (values, timing) = (Ok(vec![Some(page.clone()); wants.len()]), Default::default());
        executor.receive(server, Miss::Filled { id, values, timing }.into(), io);
        executor.poll(io);
    }
    assert!(
        matches!(io.sent[..], [(_, Invoke::Reply { reply: Err(Refusal::TooManyMisses(_)), .. })]),
        "{:?}",
        io.sent
    );
}

/// What a function gives with so many MiB of memory, when no key is cached.
fn cold(function: &str, mebibytes: usize) -> String {
    let limits = Limits { cpu: Duration::from_secs(60), memory_bytes: mebibytes << 20, ..Limits::default() };
    cold_with(function, limits, Duration::ZERO, || None)
}

#[allow(clippy::disallowed_methods, reason = "the meter counts real time")]
fn compute() {
    let began = std::time::Instant::now();
    while began.elapsed() < Duration::from_millis(10) {}
}

/// Each read takes `delay`, and finds the value that `next` gives in all its keys. Each line of the log takes 10 ms.
fn cold_with(
    function: &str,
    limits: Limits,
    delay: Duration,
    mut next: impl FnMut() -> Option<Json>,
) -> String {
    let io = &mut Outbox::default();
    let last_line = Rc::new(RefCell::new(String::new()));
    let kept = last_line.clone();
    let log = move |_: &str, _: &str, line: &str| {
        kept.replace(line.into());
        compute();
    };
    let mut executor = start_among(2, 3..9, APP, limits, Box::new(log), io);
    request(&mut executor, 1, function, io);
    executor.poll(io);
    io.region.as_ref().unwrap().resize_memos(1 << 20);
    let directory = Arc::new(Directory::default());
    executor.receive(Peer::At(address(1)), Miss::Ready(directory).into(), io);
    while io.sent.is_empty() {
        while executor.poll(io) == io.now {}
        let Some((server, id, wants)) = next_read(io) else { continue };
        io.now = io.now + delay;
        executor.poll(io);
        let values = Ok(vec![Some(Value::Register(next())); wants.len()]);
        executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
    }
    let [(_, Invoke::Reply { reply, .. })] = &io.sent[..] else { panic!("{:?}", io.sent) };
    match reply.as_ref().map(|answer| &answer.outcome) {
        Ok(Outcome::Returned(json)) => json.to_string(),
        Ok(Outcome::Threw(why)) => why.to_string(),
        Err(refusal) => format!("{refusal:?}: {}", last_line.borrow()),
    }
}

#[track_caller]
fn assert_refused(answer: &str, limit: &str) {
    assert!(answer.starts_with("TooManyMisses") && answer.contains(limit), "{answer}");
}

/// A read that waits holds more than one that is over.
#[test]
fn reads_side_by_side_that_fit_when_they_hit_fit_when_they_miss() {
    assert_eq!([cold("sideBySide", 16), cold("distinct", 16)], ["30000", "40000"]);
}

#[test]
fn a_function_that_misses_without_end_is_stopped_at_its_limit_and_refused() {
    assert_refused(&cold("endless", 4), "used more than 4 MiB");
}

#[test]
fn a_limit_that_is_broken_once_nothing_misses_is_the_outcome() {
    assert!(cold("hoardFew", 16).starts_with("the function used more than 16 MiB"));
    for function in ["afterMisses", "afterUnkept"] {
        assert!(cold_memos(function).starts_with("the function used more than 200ms"), "{function}");
    }
}

#[test]
fn what_a_dropped_run_missed_is_asked_for_a_little_at_a_time() {
    let io = &mut Outbox::default();
    let limits = Limits { cpu: Duration::from_secs(60), memory_bytes: 16 << 20, ..Limits::default() };
    let mut executor = start(APP, limits, io);
    request(&mut executor, 0, "endless", io);
    connect_cache(&mut executor, io);
    for _ in 0..2 {
        let (server, id, wants) = next_read(io).unwrap();
        assert_eq!(wants.len(), 1 << 14);
        let (values, timing) = (Ok(vec![None; wants.len()]), Default::default());
        executor.receive(server, Miss::Filled { id, values, timing }.into(), io);
        executor.poll(io);
    }
}

/// Each run reads one more key than the last, and then computes for ever.
#[test]
fn one_that_gets_further_in_each_run_ends_within_four_times_its_cpu_time_or_soon_after_five_seconds() {
    for (delay, expected) in [(Duration::ZERO, 4), (Duration::from_secs(2), 2)] {
        let (mut runs, mut reads) = (0, 0);
        let limits = Limits { cpu: Duration::from_millis(100), ..Limits::default() };
        let outcome = cold_with("further", limits, delay, || {
            reads += 1;
            (reads > runs).then(|| {
                (runs, reads) = (runs + 1, 0);
                "1".into()
            })
        });
        assert_refused(&outcome, "of CPU time");
        assert!((2..=expected).contains(&runs), "{runs} runs: {outcome}");
    }
}

/// When they hit, each ends before the next begins.
#[test]
fn callees_that_fit_the_requests_bound_when_they_hit_fit_when_they_miss() {
    let limits = Limits { cpu: Duration::from_secs(60), memory_bytes: 4 << 20, ..Limits::default() };
    assert_eq!(cold_with("holders", limits, Duration::from_millis(30), || None), "60");
    assert_refused(&cold_with("anyHolders", limits, Duration::from_millis(30), || None), "32 MiB at once");
}

/// When they hit, only a few are under way at once.
#[test]
fn a_caller_that_fits_when_its_callees_hit_fits_when_they_miss() {
    assert_eq!(cold("pipeline", 16), "60");
}

#[test]
fn so_do_such_callers_fit_the_requests_bound() {
    let limits = Limits { cpu: Duration::from_secs(60), memory_bytes: 4 << 20, ..Limits::default() };
    let io = &mut Outbox::default();
    let mut executor = start(APP, limits, io);
    request(&mut executor, 1, "outerHolders", io);
    connect_cache(&mut executor, io);
    while io.sent.is_empty() {
        // Storage is slower than all that the executor has to do.
        (0..20).for_each(|_| _ = executor.poll(io));
        io.now = io.now + Duration::from_millis(30);
        executor.poll(io);
        if let Some((server, id, wants)) = next_read(io) {
            let values = Ok(vec![Some(Value::Register(None)); wants.len()]);
            executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
        }
    }
    let Some((_, Invoke::Reply { reply, .. })) = io.sent.pop() else { panic!("no answer") };
    assert_eq!(reply.map(|answer| answer.outcome), Ok(Outcome::Returned("60".into())));
}

fn cold_memos(function: &str) -> String {
    cold_with(
        function,
        Limits { cpu: Duration::from_millis(200), ..Limits::default() },
        Duration::ZERO,
        || None,
    )
}

#[test]
fn a_call_whose_memos_take_more_than_its_time_goes_on_from_those_that_are_kept() {
    assert_eq!(cold_memos("someMemos"), "30");
}

#[test]
fn a_call_that_still_misses_memos_after_its_reruns_is_refused() {
    assert_refused(&cold_memos("manyMemos"), "of CPU time");
}

/// Had another request computed the memo, each of these would have kept within its limits.
#[test]
fn a_call_that_fits_when_its_memo_is_kept_fits_when_that_has_to_run() {
    assert_eq!([cold_memos("lateMemo"), cold("roomyMemo", 32), cold("twoMemos", 32)], ["1", "0", "0"]);
}

#[test]
fn a_memo_that_breaks_a_limit_by_itself_fails_its_call() {
    assert!(cold_memos("stuckMemo").starts_with("the function used more than 200ms"));
    assert!(cold("greedyMemo", 32).starts_with("the function used more than 32 MiB"));
}

#[test]
fn a_call_whose_nested_memos_need_over_twice_its_limit_is_refused() {
    assert_refused(&cold("deepMemos", 32), "used more than 32 MiB");
}

#[test]
fn a_memo_runs_once_for_a_call_though_a_later_snapshots_result_is_kept() {
    let (io, runs) = (&mut Outbox::default(), Rc::new(RefCell::new(0)));
    let counted = runs.clone();
    let log = Box::new(move |_: &str, _: &str, _: &str| *counted.borrow_mut() += 1);
    let mut executor = start_among(2, 3..9, APP, Limits::default(), log, io);
    io.region.as_ref().unwrap().resize_memos(1 << 20);
    for (time, function) in [(9, "oneMemo"), (5, "oneMemoOften")] {
        call_at(View::at(Time(time)), &mut executor, time, function, io);
        connect_cache(&mut executor, io);
        io.now = io.now + Duration::from_millis(50);
        executor.poll(io);
        let (server, id, _) = next_read(io).unwrap();
        let values = Ok(vec![Some(Value::Register(None))]);
        executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
        executor.poll(io);
        assert!(matches!(io.sent.pop(), Some((_, Invoke::Return { returned: Ok(_), .. }))));
    }
    assert_eq!(*runs.borrow(), 2);
}

#[test]
fn a_cache_server_is_not_given_up_on_for_a_probe_that_has_yet_to_leave() {
    let io = &mut Outbox::default();
    io.backlog = 1000;
    let mut executor = start(APP, Limits::default(), io);
    request(&mut executor, 0, "few", io);
    connect_cache(&mut executor, io);
    let mut is_refused_after = |turns, length, taken| {
        for _ in 0..turns {
            io.now = io.now + length;
            io.backlog -= taken;
            executor.poll(io);
        }
        !io.sent.is_empty()
    };
    assert!(!is_refused_after(5, Duration::from_secs(1), 0));
    assert!(!is_refused_after(100, Duration::from_millis(5), 1), "one that was reading was given up on");
    assert!(is_refused_after(40, Duration::from_millis(5), 0), "a frozen one was waited for");
}

/// When they hit, each is freed at once.
#[test]
fn a_call_that_still_misses_after_eight_reruns_is_refused_and_no_caller_catches_that() {
    for function in ["unawaited", "catching"] {
        assert_refused(&cold(function, 4), "used more than 4 MiB");
    }
}

#[test]
fn a_merge_fails_only_for_what_it_needs_of_a_feed_that_is_too_large() {
    for (function, expected) in [("merge", "[9,8]"), ("mergeDeep", "too large")] {
        let io = &mut Outbox::default();
        let mut executor = start(APP, Limits::default(), io);
        request(&mut executor, 0, function, io);
        connect_cache(&mut executor, io);
        while let Some((server, id, wants)) = next_read(io) {
            let values = match wants[0].selector {
                Selector::Newest(1, hence_lattice::Order::Appended) => {
                    Ok(vec![Some(Value::Feed(Box::new(Feed::new(2, 1, Default::default(), &["1"]))))])
                }
                _ => Err(Unable::TooLarge),
            };
            executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
            executor.poll(io);
        }
        let Some((_, Invoke::Reply { reply: Ok(answer), .. })) = io.sent.pop() else { panic!("no answer") };
        assert!(format!("{:?}", answer.outcome).contains(expected), "{:?}", answer.outcome);
    }
}

#[test]
fn a_page_is_not_too_large_for_its_sessions_recent_writes() {
    let io = &mut Outbox::default();
    let (mut executor, mut page) = (start(APP, Limits::default(), io), query(0, "page"));
    let origin = Origin::new(Stamp::new(Time(2), 0), page.token.clone());
    let (family, op) = (Family::new("app", "sets", Kind::Set), Op::Remove("a".into()));
    let record = Record { origin, writes: vec![Write { family, op, ids: ["0".into()].into() }] };
    page.token.include(record.stamp());
    executor.receive(CALLER, Invoke::Request(page).into(), io);
    connect_cache(&mut executor, io);
    executor.receive(CALLER, Append::Fetched(record.stamp(), Some(record.into())).into(), io);
    for _ in 0..10 {
        executor.poll(io);
        io.now = io.now + Duration::from_millis(10);
        let Some((server, id, wants)) = next_read(io) else { continue };
        let values = match wants[0].selector {
            Selector::Page { limit: 1, .. } => Ok(vec![Some(Value::empty(Kind::Set))]),
            _ => Err(Unable::TooLarge),
        };
        executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
    }
    let Some((_, Invoke::Reply { reply: Ok(answer), .. })) = io.sent.pop() else { panic!("no answer") };
    assert_eq!(answer.outcome, Outcome::Returned("[]".into()));
}

#[test]
fn a_value_is_not_too_large_for_what_its_session_has_replaced() {
    const APP: &str = "import { query, versions } from 'hence';
        const drafts = versions('drafts');
        export const read = query((ctx) => drafts.get(ctx, '0'));";
    for (is_small_later, expected) in [(true, "Returned"), (false, "Threw(\"a read was too large")] {
        let io = &mut Outbox::default();
        let (mut executor, mut read) = (start(APP, Limits::default(), io), query(0, "read"));
        let origin = Origin::new(Stamp::new(Time(2), 0), read.token.clone());
        let (family, op) = (Family::new("app", "drafts", Kind::Versions), Op::Revise("1".into()));
        let record = Record { origin, writes: vec![Write { family, op, ids: ["0".into()].into() }] };
        read.token.include(record.stamp());
        executor.receive(CALLER, Invoke::Request(read).into(), io);
        connect_cache(&mut executor, io);
        executor.receive(CALLER, Append::Fetched(record.stamp(), Some(record.into())).into(), io);
        for _ in 0..10 {
            executor.poll(io);
            io.now = io.now + Duration::from_millis(10);
            let Some((server, Miss::Read { id, query, .. })) = io.misses.drain(..).next_back() else {
                continue;
            };
            let values = match is_small_later && query.snapshot >= Time(2) {
                true => Ok(vec![Some(Value::empty(Kind::Versions))]),
                false => Err(Unable::TooLarge),
            };
            executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
        }
        let Some((_, Invoke::Reply { reply: Ok(answer), .. })) = io.sent.pop() else { panic!("no answer") };
        assert!(format!("{:?}", answer.outcome).starts_with(expected), "{:?}", answer.outcome);
    }
}

#[test]
fn a_page_is_not_too_large_for_its_requests_own_writes() {
    for (function, expected, max_reads) in
        [("pageAfterPuts", "100,101", 1), ("pageAfterDeletes", "150,200", 52)]
    {
        let (io, mut reads) = (&mut Outbox::default(), 0);
        let mut executor = start(APP, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
        call(&mut executor, 0, function, io);
        connect_cache(&mut executor, io);
        while let Some((server, id, wants)) = next_read(io) {
            let Selector::Page { after, limit } = &wants[0].selector else {
                panic!("it asked for {wants:?}")
            };
            let first = after.as_ref().map_or(100, |name| name.parse::<u32>().unwrap() + 1);
            let fields = (first..first + limit).map(|name| (name.to_string().into(), "0".into())).collect();
            let page = Value::Map(Arc::new(Elements::stretch(after.as_deref(), fields, false)));
            let values = if *limit > 10 { Err(Unable::TooLarge) } else { Ok(vec![Some(page)]) };
            executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
            executor.poll(io);
            reads += 1;
        }
        let Some((_, Invoke::Return { returned: Ok(it), .. })) = io.sent.pop() else { panic!("no answer") };
        assert!(format!("{:?}", it.outcome).contains(expected), "{:?}", it.outcome);
        assert!(reads <= max_reads, "{function} made {reads} reads");
    }
}

/// Answers the next read, if there is one, from `stored`. A page of more than `longest` is too large.
fn serve_map(executor: &mut Executor, stored: &Elements<Json>, longest: u32, io: &mut Outbox) -> bool {
    let Some((server, id, wants)) = next_read(io) else { return false };
    let read = |want: &Want| match &want.selector {
        Selector::Element(name) => Ok(Elements::one(name, stored.element(name))),
        Selector::Page { after, limit } if *limit <= longest => {
            let page = stored.page(after.as_deref(), *limit).map(|(name, it)| (name.into(), it.into()));
            let page = Vec::from_iter(page);
            let is_last = page.len() < *limit as usize;
            Ok(Elements::stretch(after.as_deref(), page, is_last))
        }
        _ => Err(Unable::TooLarge),
    };
    let values = wants.iter().map(|want| Ok(Some(Value::Map(Arc::new(read(want)?))))).collect();
    executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
    executor.poll(io);
    true
}

#[test]
fn pages_side_by_side_each_get_past_more_deleted_fields_than_a_job_keeps() {
    let (io, mut reads) = (&mut Outbox::default(), 0);
    let mut executor = start(APP, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    let field = |name: u32| {
        (name.to_string().into(), if name <= 200 { "1".repeat(1 << 20) } else { "1".into() }.as_str().into())
    };
    let stored = Elements::all((100..210).map(field));
    call(&mut executor, 0, "twoPages", io);
    connect_cache(&mut executor, io);
    while serve_map(&mut executor, &stored, 10, io) {
        reads += 1;
        assert!(reads < 60, "a page began again");
    }
    let Some((_, Invoke::Return { returned: Ok(it), .. })) = io.sent.pop() else { panic!("no answer") };
    assert!(format!("{:?}", it.outcome).contains("201,202"), "{:?}", it.outcome);
}

/// Each trip folds all the deletes again, so thousands of them use up the function's CPU time.
#[test]
fn a_short_page_past_many_deleted_fields_takes_few_trips() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    let stored = Elements::all((100..210).map(|name| (name.to_string().into(), "0".into())));
    call(&mut executor, 0, "pageAfterDeletes", io);
    connect_cache(&mut executor, io);
    let trips = (0..100).take_while(|_| serve_map(&mut executor, &stored, 100, io)).count();
    assert!(trips < 20, "it took {trips} trips");
    let Some((_, Invoke::Return { returned: Ok(it), .. })) = io.sent.pop() else { panic!("no answer") };
    assert!(format!("{:?}", it.outcome).contains("150,200"), "{:?}", it.outcome);
}

#[test]
fn pages_under_own_writes_are_those_of_a_plain_sorted_map() {
    let app = "import { map, mutation } from 'hence';
        const fields = map('fields');
        export const compare = mutation(async (ctx) => {
          let seed = SEED;
          const below = (n) => (seed = (seed * 48271 + 1) % 2147483647) % n;
          const model = new Map(Array.from({ length: 100 }, (_, n) => [`${100 + 2 * n}`, 0]));
          for (let step = 1; step <= 80; step++) {
            const at = 100 + below(200), name = `${at}` + ['', '', '\\0'][below(3)], choice = below(6);
            if (choice == 0) model.set(name, step), fields.put(ctx, 'a', name, step);
            else if (choice == 1) for (let n = at + below(30); n >= at; n--) model.delete(`${n}`), fields.delete(ctx, 'a', `${n}`);
            else if (choice == 2) { if (await fields.get(ctx, 'a', name) !== model.get(name)) throw `field at ${step}`; }
            else {
              const after = choice == 3 ? undefined : name, limit = 1 + below(10);
              const sorted = [...model].filter(([it]) => it > (after ?? '')).sort(([a], [b]) => a < b ? -1 : 1);
              if (`${await fields.entries(ctx, 'a', { after, limit })}` != sorted.slice(0, limit)) throw `page at ${step}`;
            }
          }
          throw 'all agree';
        });";
    let stored = Elements::all((100..300).step_by(2).map(|name| (name.to_string().into(), "0".into())));
    for seed in 0..40 {
        let (io, longest) = (&mut Outbox::default(), if seed % 4 == 0 { u32::MAX } else { 10 });
        let limits = Limits { cpu: Duration::from_secs(60), ..Limits::default() };
        let mut executor = start(&app.replace("SEED", &seed.to_string()), limits, io);
        call(&mut executor, 0, "compare", io);
        connect_cache(&mut executor, io);
        while serve_map(&mut executor, &stored, longest, io) {}
        let Some((_, Invoke::Return { returned: Ok(it), .. })) = io.sent.pop() else { panic!("no answer") };
        assert!(format!("{:?}", it.outcome).contains("all agree"), "seed {seed}: {:?}", it.outcome);
    }
}

#[test]
fn reads_side_by_side_and_in_callees_that_may_throw_are_those_of_a_plain_sorted_map() {
    let app = "import { map, mutation } from 'hence';
        const fields = map('fields');
        const play = async (ctx, { seed, entries, depth }) => {
          const below = (n) => (seed = (seed * 48271 + 1) % 2147483647) % n, waiting = [], wrong = [];
          let model = new Map(entries);
          const expect = (read, right) => waiting.push(read.then((it) => `${it}` == `${right}` || wrong.push(`${it}`)));
          for (let step = 1; step <= (depth ? 20 : 150); step++) {
            const at = 100 + below(200), name = `${at}` + ['', '', '\\0'][below(3)], choice = below(12);
            if (choice < 2) model.set(name, step), fields.put(ctx, 'a', name, step);
            else if (choice == 2) for (let n = at + below(10); n >= at; n--) model.delete(`${n}`), fields.delete(ctx, 'a', `${n}`);
            else if (choice < 7) expect(fields.get(ctx, 'a', name), model.get(name));
            else if (choice == 7 && depth < 2) {
              const it = await ctx.call(callee, { seed: below(1e9), entries: [...model], depth: depth + 1 }).catch(() => {});
              if (it) model = new Map(it.entries), wrong.push(...it.wrong);
            } else {
              const after = choice == 8 ? undefined : name, limit = 1 + below(10);
              const sorted = [...model].filter(([it]) => it > (after ?? '')).sort(([a], [b]) => a < b ? -1 : 1);
              expect(fields.entries(ctx, 'a', { after, limit }), sorted.slice(0, limit));
            }
            if (below(3)) await waiting.at(-1);
          }
          await Promise.all(waiting);
          if (depth && !wrong.length && below(2)) throw 'undone';
          return { entries: [...model], wrong };
        };
        export const callee = mutation(play);
        export const compare = mutation(async (ctx) => {
          const entries = Array.from({ length: 100 }, (_, n) => [`${100 + 2 * n}`, 0]);
          throw `wrong: ${(await play(ctx, { seed: SEED, entries, depth: 0 })).wrong.length};`;
        });";
    let stored = Elements::all((100..300).step_by(2).map(|name| (name.to_string().into(), "0".into())));
    for seed in 0..40 {
        let (io, longest) = (&mut Outbox::default(), if seed % 4 == 0 { 10 } else { u32::MAX });
        let limits = Limits { cpu: Duration::from_secs(60), ..Limits::default() };
        let mut executor = start(&app.replace("SEED", &seed.to_string()), limits, io);
        call(&mut executor, 0, "compare", io);
        connect_cache(&mut executor, io);
        while serve_map(&mut executor, &stored, longest, io)
            || executor.poll(io) == io.now
            || !io.misses.is_empty()
        {}
        let Some((_, Invoke::Return { returned: Ok(it), .. })) = io.sent.pop() else { panic!("no answer") };
        assert!(format!("{:?}", it.outcome).contains("wrong: 0;"), "seed {seed}: {:?}", it.outcome);
    }
}

/// What a function returns, with how many writes, and after how many reads that were too large. Ids that begin with `!` are.
fn with_large_registers(function: &str) -> (String, usize, usize) {
    let app = "import { mutation, register } from 'hence';
        const pages = register('pages');
        export const read = mutation(async (ctx, id) => { pages.put(ctx, `by ${id}`, 1); await pages.get(ctx, id); await pages.get(ctx, `after ${id}`) });
        const all = (ctx, ids) => Promise.all(ids.map((id) => ctx.call(read, id).then(() => '', () => `${id};`)));
        const ids = (name) => Array.from({ length: 200 }, (_, n) => name(n));
        export const some = mutation(async (ctx) => {
          const [failed] = await Promise.all([all(ctx, ids((n) => n % 99 == 7 ? `!${n}` : `${n}`)), pages.get(ctx, 'own')]);
          return failed.join('');
        });
        export const same = mutation(async (ctx) => (await all(ctx, ids(() => '!'))).filter(Boolean).length);
        export const own = mutation((ctx) => Promise.all([all(ctx, ['a', 'b']), pages.get(ctx, '!').catch(() => {})]));
        export const leave = mutation((ctx) => { pages.get(ctx, '!'); throw 0 });
        export const left = mutation(async (ctx) => (await ctx.call(leave, {}).catch(() => {}), await pages.get(ctx, 'own'), 'fine'));";
    let (io, mut refused) = (&mut Outbox::default(), 0);
    let mut executor = start(app, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    call(&mut executor, 0, function, io);
    connect_cache(&mut executor, io);
    loop {
        while executor.poll(io) == io.now {}
        let Some((server, id, wants)) = next_read(io) else { break };
        let is_too_large = wants.iter().any(|want| want.key.id.starts_with('!'));
        refused += usize::from(is_too_large);
        let values = if is_too_large {
            Err(Unable::TooLarge)
        } else {
            Ok(vec![Some(Value::Register(None)); wants.len()])
        };
        executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
    }
    let [(_, Invoke::Return { returned: Ok(it), .. })] = &io.sent[..] else { panic!("{:?}", io.sent) };
    let text = match &it.outcome {
        Outcome::Returned(json) => json.to_string(),
        Outcome::Threw(why) => why.to_string(),
    };
    (text, it.writes.len(), refused)
}

#[test]
fn rule_351_a_read_that_is_too_large_fails_only_the_callees_that_made_it() {
    let (failed, writes, refused) = with_large_registers("some");
    assert_eq!((failed.as_str(), writes), (r#""!7;!106;""#, 198));
    assert!(refused < 20, "{refused} reads were in vain");
    let (failed, writes, refused) = with_large_registers("same");
    assert_eq!((failed.as_str(), writes), ("200", 0));
    assert!(refused < 20, "{refused} reads were in vain");
    assert_eq!(with_large_registers("left").0, r#""fine""#);
}

#[test]
fn a_call_cannot_catch_its_own_read_that_is_too_large() {
    let (why, writes, _) = with_large_registers("own");
    assert!(why.contains("too large") && writes == 0, "{why}");
}
