//! What an executor refuses for want of room is retryable, and never an outcome.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time};
use hence_executor::Executor;
use hence_lattice::{Family, Kind, Op};
use hence_runtime::Limits;
use hence_wire::flow::Resource;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Outcome, Refusal, Request, Returned};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::{Machine, Peer};

use crate::guards::{judge, with_call};
use crate::rig::{CALLER, Outbox, address, call, connect_cache, query, request, start};

const APP: &str = "import { mutation, query, register } from 'hence';
    const documents = register('documents');
    export const copy = mutation((ctx, { misses = true }) => {
      documents.put(ctx, 'copy', 'x'.repeat(3 << 20));
      return ctx.call(misses ? wait : busy, {});
    });
    export const wait = query((ctx) => documents.get(ctx, 'missed'));
    export const busy = query(async (ctx) => { for (let n = 0; n < 500; n++) await ctx.call(quick) });
    const copies = (misses) => mutation((ctx) => Promise.all(Array.from({ length: 25 }, () => ctx.call(copy, { misses }))));
    export const share = copies(false), shareCold = copies(true);
    export const lend = mutation((ctx) => {
      documents.put(ctx, 'copy', 'x'.repeat(3 << 20));
      return Promise.all(Array.from({ length: 25 }, () => ctx.call(wait, {})));
    });
    export const wreck = query(() => new Array(2 ** 32 - 1).join(''));
    export const pause = query((ctx) => ctx.call(quick, {}, { affinity: 'a' }));
    export const spin = query(() => { for (;;); });
    export const rounds = query(async (ctx) => (await ctx.call(quick, {}, { affinity: 'a' }), ctx.call(spin)));
    export const quick = query(() => 1);
    export const hoard = query(async (ctx) => {
      const held = new Uint8Array(6 << 20);
      await ctx.call(spin, {}, { affinity: 'a' });
      return held.length;
    });";

fn mutate(executor: &mut Executor, function: &str, key: &str, io: &mut Outbox) {
    let key = Some(IdempotencyKey::Client {
        key: key.into(),
        sent: Time::ZERO,
        former: Vec::new(),
        route: Default::default(),
        salt: None,
    });
    executor.receive(CALLER, Invoke::Request(Request { key, ..query(1, function) }).into(), io);
    executor.poll(io);
}

/// Sends that many requests, and returns what each of those that were answered was refused for.
fn flood(executor: &mut Executor, function: &str, count: u64, io: &mut Outbox) -> Vec<Resource> {
    for id in 0..count {
        request(executor, id, function, io);
    }
    connect_cache(executor, io);
    for _ in 0..50 {
        executor.poll(io);
        io.now = io.now + Duration::from_millis(1);
    }
    let refusals = io.sent.drain(..).filter_map(|(_, message)| match message {
        Invoke::Reply { reply: Err(Refusal::Overloaded(cause)), .. } => Some(cause.resource),
        Invoke::Reply { reply, .. } => panic!("it answered {reply:?}"),
        _ => None,
    });
    refusals.collect()
}

#[test]
fn requests_that_pass_the_bound_on_memory_only_together_are_refused() {
    let io = &mut Outbox::default();
    // The bound is then 64 MiB, which ten of them fit in.
    let mut executor = start(APP, Limits { memory_bytes: 8 << 20, ..Limits::default() }, io);
    assert_eq!(flood(&mut executor, "hoard", 12, io), [Resource::Memory; 2]);
}

#[test]
fn the_slow_lane_takes_a_few_calls_of_a_function_and_refuses_the_rest() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { slice: Some(Duration::from_millis(2)), ..Limits::default() }, io);
    assert_eq!(flood(&mut executor, "spin", 12, io), [Resource::SlowLane; 8]);
}

/// The slow lane answers none.
#[test]
fn slow_callees_go_back_to_their_callers_once_a_queue_stands_in_the_slow_lane() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { slice: Some(Duration::from_millis(2)), ..Limits::default() }, io);
    let mut refusals_among = |ids: std::ops::Range<u64>| {
        ids.for_each(|id| call(&mut executor, id, "spin", io));
        connect_cache(&mut executor, io);
        (0..50).for_each(|_| _ = executor.poll(io));
        io.now = io.now + Duration::from_millis(600);
        let is_refusal = |(_, message): &(_, Invoke)| matches!(message, Invoke::Return { returned: Err(Refusal::Overloaded(cause)), .. } if cause.resource == Resource::SlowLane);
        io.sent.drain(..).filter(is_refusal).count()
    };
    assert_eq!([refusals_among(0..12), refusals_among(12..24)], [0, 12]);
}

#[test]
fn a_slow_callee_sends_back_neither_its_own_request_nor_a_call_that_has_done_much() {
    for (is_request, cpu_millis, is_refused) in [(false, 1, true), (false, 1000, false), (true, 1, false)] {
        let io = &mut Outbox::default();
        let limits = Limits { slice: Some(Duration::from_millis(8)), ..Limits::default() };
        let mut executor = start(APP, limits, io);
        (0..12).for_each(|id| call(&mut executor, id, "spin", io));
        assert_eq!(flood(&mut executor, "spin", 0, io), []);
        io.now = io.now + Duration::from_millis(600);
        let send = if is_request { request } else { call };
        send(&mut executor, 12, "rounds", io);
        (0..5).for_each(|_| _ = executor.poll(io));
        let Some((callee, Invoke::Call(first))) = io.sent.pop() else { panic!("it has made no call") };
        let mut returned = Returned { writes: Vec::new(), ..crate::callees::wrote(0) };
        returned.stats.cpu = Duration::from_millis(cpu_millis);
        executor.receive(callee, Invoke::Return { id: first.id, returned: Ok(returned) }.into(), io);
        (0..50).for_each(|_| _ = executor.poll(io));
        let (_, last) = io.sent.iter().rfind(|(_, it)| !matches!(it, Invoke::Progress { .. })).unwrap();
        assert_eq!(!matches!(last, Invoke::Call(_)), is_refused, "{last:?}");
    }
}

#[test]
fn requests_that_would_wait_long_for_the_thread_go_back_to_their_gateways() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits::default(), io);
    io.step = Duration::from_micros(200);
    let mut refusals_among = |ids: std::ops::Range<u64>| {
        ids.for_each(|id| request(&mut executor, id, "quick", io));
        connect_cache(&mut executor, io);
        (0..2000).for_each(|_| _ = executor.poll(io));
        let is_refusal = |(_, message): &(_, Invoke)| match message {
            Invoke::Reply { reply: Err(Refusal::Overloaded(cause)), .. } => cause.resource == Resource::Cpu,
            _ => false,
        };
        io.sent.drain(..).filter(is_refusal).count()
    };
    assert_eq!(refusals_among(0..50), 0);
    assert!(refusals_among(50..1050) > 300);
}

#[test]
fn a_refusal_is_final_only_if_the_attempt_was_sent_once() {
    for (copies, expected) in [(1, Refusal::KeyFromFuture), (2, Refusal::Unavailable)] {
        let io = &mut Outbox::default();
        let app = "import { mutation } from 'hence'; export const pay = mutation(() => 1);";
        let mut executor = start(app, Limits::default(), io);
        mutate(&mut executor, "pay", "k", io);
        // The second copy goes to a new leader, while the first lies in the old one's socket.
        for leader in 0..copies {
            let directory = Directory { ledgers: vec![vec![address(20 + leader)]], ..Directory::default() };
            executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
            for _ in 0..5 {
                executor.poll(io);
                io.now = io.now + Duration::from_millis(10);
            }
        }
        assert_eq!(io.appends.len(), usize::from(copies));
        let Some(Append::Submit { id, .. }) = io.appends.pop() else { panic!("nothing was submitted") };
        let verdict =
            Append::Verdict { id, verdict: Verdict::KeyFromFuture, commit_time: Default::default() };
        executor.receive(Peer::At(address(19 + copies)), verdict.into(), io);
        assert!(
            matches!(io.sent.pop(), Some((_, Invoke::Reply { reply: Err(refusal), .. })) if refusal == expected)
        );
    }
}

/// The leader is out of reach, so the attempt goes a second time, by way of a backup. Rule 87 then holds its refusal back.
#[test]
#[should_panic(expected = "left: Some(Unavailable)")]
fn known_issue_an_expired_key_is_not_refused_as_such_while_its_leader_is_out_of_reach() {
    let io = &mut Outbox::default();
    let app = "import { mutation } from 'hence'; export const pay = mutation(() => 1);";
    let mut executor = start(app, Limits::default(), io);
    mutate(&mut executor, "pay", "00000000-0001-7000-8000-000000000000", io);
    let directory = Directory { ledgers: vec![(20..23).map(address).collect()], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    for _ in 0..15 {
        executor.poll(io);
        io.now = io.now + Duration::from_millis(100);
    }
    let Some(Append::Detour { id, .. }) = io.appends.pop() else { panic!("it has taken no detour") };
    let verdict = Append::Verdict { id, verdict: Verdict::KeyExpired, commit_time: Default::default() };
    executor.receive(Peer::At(address(21)), verdict.into(), io);
    let Some((_, Invoke::Reply { reply, .. })) = io.sent.pop() else { panic!("it has no answer") };
    assert_eq!(reply.err(), Some(Refusal::KeyExpired));
}

/// The code that keeps more may lack the function, so the request could not run again with that.
#[test]
fn rule_260_a_request_is_saved_with_the_keep_that_its_ledger_asks_for() {
    let io = &mut Outbox::default();
    let app = "import { feed, mutation } from 'hence';
        const [posts, likes] = ['posts', 'likes'].map((name) => feed(name, { keep: 5 }));
        export const post = mutation((ctx) => [posts, likes].forEach((it) => it.append(ctx, 'id', 1)));";
    let mut executor = start(app, Limits::default(), io);
    mutate(&mut executor, "post", "k", io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    let [posts, likes] = ["posts", "likes"].map(|name| Family::new("app", name, Kind::Feed));
    let mut claims = Vec::new();
    for (keep, verdict) in
        [(5, Verdict::KeepMore([(posts, 1000)].into())), (1000, Verdict::Saved(Stamp::new(Time(9), 0)))]
    {
        (0..5).for_each(|_| _ = executor.poll(io));
        let Some(Append::Submit { id, attempt, .. }) = io.appends.pop() else {
            panic!("nothing was submitted")
        };
        let ops = BTreeMap::from_iter(attempt.writes().iter().map(|write| (write.family, write.op.clone())));
        let append = |keep| Op::Append { entry: "1".into(), keep };
        assert_eq!(ops, [(posts, append(keep)), (likes, append(5))].into());
        claims.push(attempt.claim.key);
        executor.receive(
            Peer::At(address(20)),
            Append::Verdict { id, verdict, commit_time: Default::default() }.into(),
            io,
        );
    }
    assert_eq!(claims[0], claims[1]);
    assert!(matches!(io.sent.pop(), Some((_, Invoke::Reply { reply: Ok(_), .. }))));
}

fn with_a_guarded_attempt(io: &mut Outbox) -> Executor {
    let app = "import { mutation } from 'hence'; export const pay = mutation({ guard: 'id' }, () => 1);";
    let mut executor = start(app, Limits::default(), io);
    mutate(&mut executor, "pay", "k", io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    executor
}

/// In a crowd, a request that has waited for a turn is often refused as overloaded, and must then go back to its queue.
#[test]
fn rule_87_an_attempt_that_was_told_that_its_guard_is_kept_cannot_have_been_saved() {
    use Verdict::{GuardKept, NotNow, StorageFull};
    for (verdicts, expected) in [
        ([Some(GuardKept), Some(GuardKept), Some(StorageFull)], Refusal::StorageFull),
        ([None, Some(GuardKept), Some(StorageFull)], Refusal::Unavailable),
        ([Some(GuardKept), None, Some(StorageFull)], Refusal::Unavailable),
        ([Some(NotNow), Some(GuardKept), Some(StorageFull)], Refusal::Unavailable),
    ] {
        let io = &mut Outbox::default();
        let mut executor = with_a_guarded_attempt(io);
        for verdict in verdicts {
            io.now = io.now + Duration::from_millis(1100);
            executor.poll(io);
            let Some(Append::Submit { id, .. }) = io.appends.pop() else { panic!("it has given up") };
            let Some(verdict) = verdict else { continue };
            let verdict = Append::Verdict { id, verdict, commit_time: Default::default() };
            executor.receive(Peer::At(address(20)), verdict.into(), io);
            io.now = io.now + Duration::from_millis(6);
            executor.poll(io);
            assert!(io.appends.is_empty(), "it is sent again without a pause");
        }
        let Some((_, Invoke::Reply { reply, .. })) = io.sent.pop() else { panic!("it has no answer") };
        assert_eq!(reply.err(), Some(expected));
    }
}

#[test]
fn an_attempt_waits_for_as_long_as_its_guard_is_kept_for_another() {
    let io = &mut Outbox::default();
    let mut executor = with_a_guarded_attempt(io);
    for _ in 0..100 {
        io.now = io.now + Duration::from_millis(100);
        executor.poll(io);
        let Some(Append::Submit { id, attempt, .. }) = io.appends.pop() else { panic!("it has given up") };
        assert!(attempt.rerun_within.is_some());
        let verdict = Append::Verdict { id, verdict: Verdict::GuardKept, commit_time: Default::default() };
        executor.receive(Peer::At(address(20)), verdict.into(), io);
    }
}

/// An executor that has a large mutation and a small one, and has just learnt of their ledger.
fn with_a_large_and_a_small_attempt(io: &mut Outbox) -> Executor {
    let app = "import { mutation } from 'hence';
        export const large = mutation(() => 'x'.repeat(4e6));
        export const small = mutation(() => 1);";
    let mut executor = start(app, Limits::default(), io);
    for (id, function) in [(1, "large"), (2, "small")] {
        let key = Some(IdempotencyKey::Client {
            key: function.into(),
            sent: Time::ZERO,
            former: Vec::new(),
            route: Default::default(),
            salt: None,
        });
        executor.receive(CALLER, Invoke::Request(Request { key, ..query(id, function) }).into(), io);
    }
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    executor
}

#[test]
fn a_large_attempt_that_finds_no_room_is_refused_as_overloaded() {
    let io = &mut Outbox::default();
    io.backlog = 40 << 20;
    let mut executor = with_a_large_and_a_small_attempt(io);
    for _ in 0..50 {
        executor.poll(io);
        io.now = io.now + Duration::from_millis(100);
    }
    let reply = io.sent.iter().find(|(_, message)| matches!(message, Invoke::Reply { id: 1, .. }));
    assert!(
        matches!(reply, Some((_, Invoke::Reply { reply: Err(Refusal::Overloaded(_)), .. }))),
        "{reply:?}"
    );
}

#[test]
fn large_attempts_do_not_pile_up_at_a_leader_that_takes_them_all_from_its_link() {
    let io = &mut Outbox::default();
    let mut executor = with_a_large_and_a_small_attempt(io);
    for id in 3..14 {
        let key = Some(IdempotencyKey::Client {
            key: id.to_string().into(),
            sent: Time::ZERO,
            former: Vec::new(),
            route: Default::default(),
            salt: None,
        });
        executor.receive(CALLER, Invoke::Request(Request { key, ..query(id, "large") }).into(), io);
    }
    for _ in 0..30 {
        executor.poll(io);
        io.now = io.now + Duration::from_millis(10);
    }
    assert_eq!(io.appends.len(), 10, "nine of the twelve large ones have room, and the small one");
}

#[test]
fn a_large_attempt_waits_for_room_on_the_link_and_leaves_it_to_small_ones() {
    let io = &mut Outbox::default();
    let mut executor = with_a_large_and_a_small_attempt(io);
    for (backlog, attempts) in [(40 << 20, 1), (0, 2)] {
        io.backlog = backlog;
        for _ in 0..5 {
            executor.poll(io);
            io.now = io.now + Duration::from_millis(10);
        }
        assert_eq!(io.appends.len(), attempts);
    }
}

#[test]
fn calls_that_would_wait_long_for_the_thread_go_back_to_their_callers() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits::default(), io);
    io.step = Duration::from_micros(200);
    let mut refusals_among = |ids: std::ops::Range<u64>| {
        ids.for_each(|id| call(&mut executor, id, "quick", io));
        connect_cache(&mut executor, io);
        (0..2000).for_each(|_| _ = executor.poll(io));
        let is_refusal = |(_, message): &(_, Invoke)| match message {
            Invoke::Return { returned: Err(Refusal::Overloaded(cause)), .. } => {
                cause.resource == Resource::Cpu
            }
            _ => false,
        };
        io.sent.drain(..).filter(is_refusal).count()
    };
    assert_eq!(refusals_among(0..50), 0);
    assert!(refusals_among(50..1050) > 300);
}

#[test]
fn what_waiting_callees_have_written_counts_towards_the_bound_on_memory() {
    for (function, is_too_much) in [("share", true), ("shareCold", false), ("lend", false)] {
        let io = &mut Outbox::default();
        let mut executor = start(APP, Limits { memory_bytes: 8 << 20, ..Limits::default() }, io);
        call(&mut executor, 1, function, io);
        connect_cache(&mut executor, io);
        for _ in 0..50 {
            executor.poll(io);
            io.now = io.now + Duration::from_millis(1);
        }
        io.sent.retain(|(_, message)| matches!(message, Invoke::Return { .. }));
        let has_failed = matches!(&io.sent[..], [(_, Invoke::Return { returned: Ok(it), .. })]
            if matches!(&it.outcome, Outcome::Threw(why) if why.contains("held more than 64 MiB")));
        assert_eq!((has_failed, io.sent.len()), (is_too_much, usize::from(is_too_much)), "{function}");
    }
}

#[test]
fn a_slow_lane_goes_on_serving_a_function_whose_calls_waited_in_a_wrecked_engine() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { cpu: Duration::from_millis(50), ..Limits::default() }, io);
    (0..3).for_each(|id| call(&mut executor, id, "pause", io));
    connect_cache(&mut executor, io);
    call(&mut executor, 3, "wreck", io);
    let mut answered = Vec::new();
    for round in 0..10 {
        executor.poll(io);
        for (to, message) in std::mem::take(&mut io.sent) {
            match message {
                Invoke::Call(sent) => {
                    assert_eq!(sent.function, "quick", "it was taken for slow");
                    let returned = Err(Refusal::Unavailable);
                    executor.receive(to, Invoke::Return { id: sent.id, returned }.into(), io);
                }
                Invoke::Return { id, returned: Ok(_) } => answered.push(id),
                _ => {}
            }
        }
        if round == 4 {
            call(&mut executor, 4, "pause", io);
        }
    }
    answered.sort();
    assert_eq!(answered, [0, 1, 2, 3, 4]);
}

/// The build that deployed it ignored the locale.
#[test]
fn deployed_code_that_a_new_build_refuses_has_its_calls_told_so() {
    let app = "import { query } from 'hence';
        const most = (10000).toLocaleString('en-US');
        export const limit = query(() => most);";
    let io = &mut Outbox::default();
    let mut executor = start(app, Limits::default(), io);
    executor.receive(CALLER, Invoke::Request(query(0, "limit")).into(), io);
    connect_cache(&mut executor, io);
    executor.poll(io);
    io.now = io.now + Duration::from_millis(1100);
    executor.poll(io);
    assert!(
        io.sent.iter().any(|(_, it)| matches!(it, Invoke::Reply { reply: Err(Refusal::BrokenCode), .. }))
    );
}

#[test]
fn a_write_that_the_stores_cannot_keep_up_with_goes_back_to_its_gateway_as_an_overload() {
    let io = &mut Outbox::default();
    judge(&mut with_call("computed", "{}", io), Verdict::StoresBehind, io);
    let Some((_, Invoke::Reply { reply, .. })) = io.sent.pop() else { panic!("it has no answer") };
    assert!(matches!(reply, Err(Refusal::Overloaded(it)) if it.resource == Resource::Commits), "{reply:?}");
}
