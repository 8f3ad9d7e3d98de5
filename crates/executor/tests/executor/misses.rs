//! What an executor makes of its cache server's answers.

use std::sync::Arc;
use std::time::Duration;

use causal::{Stamp, Time};
use lattice::{Adds, Elements, Family, Feed, Kind, Op, Origin, Record, Selector, Value, Write};
use runtime::Limits;
use wire::message::append::Append;
use wire::message::invoke::{Invoke, Outcome, Refusal};
use wire::message::miss::Miss;
use wire::message::read::{Unable, Want};
use wire::{Machine, Peer, codec};

use crate::rig::{CALLER, Outbox, connect_cache, query, request, start};

const APP: &str = "import { feed, query, register, set } from 'hence';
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
    export const sideBySide = query(async (ctx) => (await Promise.all(Array(3e4).fill('a').map((id) => pages.get(ctx, id)))).length);
    export const distinct = query(async (ctx) => (await Promise.all(ids(4e4).map((id) => pages.get(ctx, id)))).length);
    export const endless = query((ctx) => { for (;;) pages.get(ctx, ctx.uuid()) });
    export const unawaited = query((ctx) => { for (let id = 0; id < 2e5; id++) pages.get(ctx, `${id}`) });
    const log = feed('log');
    export const merge = query((ctx) => log.mergeNewest(ctx, ['a'], 2, { with: [8, 9] }));
    export const mergeDeep = query((ctx) => log.mergeNewest(ctx, ['a'], 2));
    export const page = query((ctx) => sets.members(ctx, '0', { limit: 1 }));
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
    let Some((_, Invoke::Reply { reply: Ok(answer), .. })) = io.sent.pop() else { panic!("no answer") };
    assert!(
        matches!(&answer.outcome, Outcome::Threw(why) if why.contains("128 MiB")),
        "{:?}",
        answer.outcome
    );
}

/// What a function gives with so many MiB of memory, when no key is cached.
fn cold(function: &str, mebibytes: usize) -> String {
    let io = &mut Outbox::default();
    let limits = Limits { cpu: Duration::from_secs(60), memory_bytes: mebibytes << 20, ..Limits::default() };
    let mut executor = start(APP, limits, io);
    request(&mut executor, 1, function, io);
    connect_cache(&mut executor, io);
    while let Some((server, Miss::Read { id, query, .. })) = io.misses.pop() {
        let values = Ok(vec![Some(Value::empty(lattice::Kind::Register)); query.wants.len()]);
        executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
        executor.poll(io);
    }
    let [(_, Invoke::Reply { reply: Ok(answer), .. })] = &io.sent[..] else { panic!("{:?}", io.sent) };
    match &answer.outcome {
        Outcome::Returned(json) => json.to_string(),
        Outcome::Threw(why) => why.to_string(),
    }
}

/// A read that waits holds more than one that is over.
#[test]
fn reads_side_by_side_that_fit_when_they_hit_fit_when_they_miss() {
    assert_eq!([cold("sideBySide", 16), cold("distinct", 16)], ["30000", "40000"]);
}

#[test]
fn a_function_that_misses_without_end_breaks_its_limit() {
    assert!(cold("endless", 4).contains("used more than 4 MiB"));
}

/// When they hit, each is freed at once.
#[test]
#[should_panic(expected = "used more than 4 MiB")]
fn known_issue_a_call_that_still_misses_after_eight_reruns_is_billed_for_that() {
    assert_eq!(cold("unawaited", 4), "null");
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
                Selector::Newest(1) => Ok(vec![Some(Value::Feed(Box::new(Feed::new(2, 1, &["1"]))))]),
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
    let origin = Origin { stamp: Stamp::new(Time(2), 0), view: page.token.clone() };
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
