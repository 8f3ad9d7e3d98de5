//! Which guard a function's writes are saved under, and what a busy guard's tokens cost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_executor::Executor;
use hence_lattice::{Origin, Record};
use hence_runtime::Limits;
use hence_wire::auth::Caller;
use hence_wire::failure::Failure;
use hence_wire::growth::Growth;
use hence_wire::message::append::{Append, Attempt, Purpose, Verdict};
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Outcome, Refusal, Request};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::salt::Salt;
use hence_wire::{Machine, Peer};

use crate::rig::{CALLER, FRONTIER, Outbox, address, connect_cache, query, start};

const APP: &str = "import { counter, mutation, query } from 'hence';
    const counts = counter('counts');
    export const look = query(() => 1);
    export const idle = mutation(() => 1);
    export const byName = mutation({ guard: 'name' }, (ctx) => counts.add(ctx, 'a', 1));
    const lower = { '~standard': { version: 1, vendor: 'test', validate: ({ name }) => ({ value: { name: name.toLowerCase() } }) } };
    export const lowered = mutation({ args: lower, guard: 'name' }, (ctx) => counts.add(ctx, 'a', 1));
    export const computed = mutation({ guard: { name: 'name', value: () => 1 } }, (ctx) => counts.add(ctx, 'a', 1));
    export const slowly = mutation({ guard: 'name' }, (ctx) => ctx.call(look, {}, { affinity: 'a' }));
    export const byUser = mutation({ access: 'anyone', guard: '$user' }, (ctx) => counts.add(ctx, 'a', 1));";

/// An executor that has a call with no credential.
pub fn with_call(function: &str, arguments: &str, io: &mut Outbox) -> Executor {
    with_key("01901234-abcd-7000-8000-000000000000", function, arguments, io)
}

pub fn with_key(key: &str, function: &str, arguments: &str, io: &mut Outbox) -> Executor {
    with_salt((key, None), function, arguments, io)
}

pub fn mutation((key, salt): (&str, Option<Salt>), function: &str, arguments: &str) -> Request {
    Request {
        key: Some(IdempotencyKey::Client {
            key: key.into(),
            sent: Time::ZERO,
            former: Vec::new(),
            route: Default::default(),
            salt,
        }),
        arguments: arguments.into(),
        caller: Caller { user: None, is_end_user: true },
        ..query(1, function)
    }
}

pub fn with_salt(
    (key, salt): (&str, Option<Salt>),
    function: &str,
    arguments: &str,
    io: &mut Outbox,
) -> Executor {
    let mut executor = start(APP, Limits::default(), io);
    executor.receive(CALLER, Invoke::Request(mutation((key, salt), function, arguments)).into(), io);
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    executor
}

/// Gives the next attempt this verdict, and returns it.
pub fn judge(executor: &mut Executor, verdict: Verdict, io: &mut Outbox) -> Arc<Attempt> {
    (0..5).for_each(|_| _ = executor.poll(io));
    let Some(Append::Submit { id, attempt, .. }) = io.appends.pop() else { panic!("it has given up") };
    let verdict = Append::Verdict { id, verdict, commit_time: Default::default() };
    executor.receive(Peer::At(address(20)), verdict.into(), io);
    attempt
}

/// The attempt that has a call's writes, if its ledger has the `earlier` outcome for its first attempt.
fn writing_attempt(function: &str, arguments: &str, earlier: Option<Failure>) -> Arc<Attempt> {
    let io = &mut Outbox::default();
    let executor = &mut with_call(function, arguments, io);
    if let Some(failure) = earlier {
        judge(
            executor,
            Verdict::Earlier { outcome: failure.into(), token: View::default(), barrier: None },
            io,
        );
    }
    let mut saved = std::iter::repeat_with(|| judge(executor, Verdict::Saved(Stamp::new(Time(9), 0)), io));
    saved.find(|attempt| !attempt.writes().is_empty()).unwrap()
}

fn guard_of_writes(function: &str, arguments: &str, earlier: Option<Failure>) -> Option<u128> {
    writing_attempt(function, arguments, earlier).guard
}

/// So the ledger refuses all but the first as a reuse.
#[test]
fn one_key_names_one_receipt_under_a_guards_value_however_a_schema_came_to_that() {
    let [first, others @ ..] = ["Ada", "ada", "ADA"]
        .map(|name| writing_attempt("lowered", &format!(r#"{{"name":"{name}"}}"#), None));
    for other in others {
        assert_eq!((other.guard, other.claim.key), (first.guard, first.claim.key));
        assert_ne!(other.claim.fingerprint, first.claim.fingerprint);
    }
}

#[test]
fn a_misdated_key_is_refused_only_if_it_has_no_receipt_under_its_computed_guard() {
    use Verdict::{KeyExpired, KeyFromFuture, KeyReused, NoReceipt};
    let guard = guard_of_writes("computed", "{}", None);
    for (on_move, verdicts, expected) in [
        (KeyFromFuture, vec![KeyReused; 3], Refusal::KeyReused),
        (KeyFromFuture, vec![NoReceipt], Refusal::KeyFromFuture),
        (KeyExpired, vec![KeyReused; 3], Refusal::KeyReused),
        (KeyExpired, vec![NoReceipt], Refusal::KeyExpired),
    ] {
        let io = &mut Outbox::default();
        let executor = &mut with_call("computed", "{}", io);
        judge(executor, on_move, io);
        for verdict in verdicts {
            let question = judge(executor, verdict, io);
            assert!(question.only_asks() && question.guard == guard);
        }
        let Some((_, Invoke::Reply { reply, .. })) = io.sent.pop() else { panic!("it has no answer") };
        assert_eq!(reply.err(), Some(expected));
    }
}

/// The first attempt ran with a schema that changed the argument, and was lost after its move. A deploy has removed the schema.
#[test]
fn a_retry_that_earlier_code_has_sent_to_another_guard_comes_back_to_its_functions() {
    let [fresh, moved] = [None, Some(Failure::Moved(7))]
        .map(|earlier| guard_of_writes("byName", r#"{"name":"Ada"}"#, earlier));
    assert_eq!(moved, fresh);
}

fn rivals_move() -> Verdict {
    Verdict::Earlier { outcome: Failure::Moved(7).into(), token: View::default(), barrier: None }
}

#[test]
fn a_retry_follows_any_number_of_others_moves_and_then_writes() {
    let io = &mut Outbox::default();
    let executor = &mut with_call("computed", "{}", io);
    let receipts: BTreeSet<_> = (0..300).map(|_| judge(executor, rivals_move(), io).claim.key).collect();
    assert_eq!(receipts.len(), 300);
    let [moved, wrote] = [9, 10].map(|time| judge(executor, Verdict::Saved(Stamp::new(Time(time), 0)), io));
    assert!(matches!(Failure::of(&moved.outcome), Some(Failure::Moved(_))));
    assert_eq!((wrote.writes().len(), wrote.guard), (1, guard_of_writes("computed", "{}", None)));
}

#[test]
fn an_attempt_gives_way_to_a_rival_that_moves_it_on_from_its_own_guard() {
    let io = &mut Outbox::default();
    let executor = &mut with_call("computed", "{}", io);
    for pause in [50, 100, 200] {
        judge(executor, Verdict::Saved(Stamp::new(Time(pause), 0)), io);
        assert!(!judge(executor, rivals_move(), io).writes().is_empty());
        io.now = io.now + Duration::from_millis(pause - 1);
        (0..5).for_each(|_| _ = executor.poll(io));
        assert!(io.appends.is_empty(), "it has not given way");
        io.now = io.now + Duration::from_millis(25);
    }
    assert!(judge(executor, rivals_move(), io).writes().is_empty());
}

#[test]
fn an_attempt_with_a_long_run_gives_its_rival_as_long() {
    let io = &mut Outbox::default();
    let executor = &mut with_call("computed", "{}", io);
    judge(executor, Verdict::Saved(Stamp::new(Time(9), 0)), io);
    (0..5).for_each(|_| _ = executor.poll(io));
    let Some(Append::Submit { id, .. }) = io.appends.pop() else { panic!("it has not run") };
    io.now = io.now + Duration::from_secs(3);
    let verdict = Append::Verdict { id, verdict: rivals_move(), commit_time: Default::default() };
    executor.receive(Peer::At(address(20)), verdict.into(), io);
    let directory = Arc::new(Directory { ledgers: vec![vec![address(20)]], ..Directory::default() });
    let tenths = (1..40).find(|_| {
        io.now = io.now + Duration::from_millis(100);
        executor.receive(Peer::At(address(1)), Miss::Ready(directory.clone()).into(), io);
        (0..5).for_each(|_| _ = executor.poll(io));
        !io.appends.is_empty()
    });
    assert_eq!(tenths, Some(30));
}

#[test]
fn a_caller_who_is_no_user_cannot_choose_a_users_guard() {
    let [plain, chosen] =
        ["{}", r#"{"$user":"ada"}"#].map(|arguments| guard_of_writes("byUser", arguments, None));
    assert_eq!(chosen, plain);
}

/// The first request's callee never answers. The second is new, and the third a retry.
#[test]
fn a_retry_that_has_a_receipt_does_not_wait_for_a_turn() {
    let (io, ledger) = (&mut Outbox::default(), Peer::At(address(20)));
    let mut executor = start(APP, Limits::default(), io);
    let request = |id: u64, function| {
        let key = Some(IdempotencyKey::Client {
            key: id.to_string().into(),
            sent: Time::ZERO,
            former: Vec::new(),
            route: Default::default(),
            salt: None,
        });
        Invoke::Request(Request { key, ..query(id, function) }).into()
    };
    let mut deliver = |from, message, io: &mut Outbox| {
        executor.receive(from, message, io);
        (0..5).for_each(|_| _ = executor.poll(io));
        Vec::from_iter(io.appends.drain(..).map(|append| match append {
            Append::Submit { id, attempt, .. } => (id, attempt),
            other => panic!("{other:?}"),
        }))
    };
    let verdict = |id, verdict| Append::Verdict { id, verdict, commit_time: Default::default() }.into();
    let first = || Outcome::Returned("7".into());
    let earlier = || Verdict::Earlier { outcome: first(), token: View::default(), barrier: None };
    let ready = || {
        Miss::Ready(Arc::new(Directory { ledgers: vec![vec![address(20)]], ..Directory::default() })).into()
    };

    deliver(CALLER, request(1, "slowly"), io);
    deliver(Peer::At(address(1)), ready(), io);
    assert!([2, 3].into_iter().all(|id| deliver(CALLER, request(id, "byName"), io).is_empty()));
    io.now = io.now + Duration::from_millis(1100);
    let sent = deliver(CALLER, request(4, "byName"), io);
    let (reservations, questions): (Vec<_>, Vec<_>) =
        sent.into_iter().partition(|it| matches!(it.1.purpose, Purpose::Reserve));
    assert!(matches!(&reservations[..], [(_, slow)] if slow.only_asks()));
    let [(new, _), (retry, question)] = questions.try_into().unwrap();
    assert!(question.only_asks());
    assert!(deliver(ledger, verdict(new, Verdict::NoReceipt), io).is_empty());
    let [(id, attempt)] = deliver(ledger, verdict(retry, earlier()), io).try_into().unwrap();
    assert!(attempt.claim == question.claim && attempt.link.is_none());
    deliver(ledger, verdict(id, earlier()), io);
    let Some((_, Invoke::Reply { id: 3, reply: Ok(answer), .. })) = io.sent.pop() else {
        panic!("it has no answer")
    };
    assert_eq!(answer.outcome, first());
}

/// The session has made one call, which was the last of a chain. Another ledger's outage holds the frontier back.
#[test]
fn a_query_after_a_long_chain_does_without_the_frontier() {
    for length in [16, 17, 250] {
        let io = &mut Outbox::default();
        let mut executor = start(APP, Limits::default(), io);
        let mut token = View::at(FRONTIER);
        for stamp in (10..10 + length).map(|time| Stamp::new(Time(time), 0)) {
            let record = Record { origin: Origin::new(stamp, token.clone()), writes: Vec::new() };
            executor.receive(Peer::At(address(20)), Append::Fetched(stamp, Some(record.into())).into(), io);
            token.extend([stamp]);
        }
        executor.receive(CALLER, Invoke::Request(Request { token, ..query(1, "look") }).into(), io);
        connect_cache(&mut executor, io);
        io.now = io.now + Duration::from_millis(50);
        executor.poll(io);
        let Some((_, Invoke::Reply { reply: Ok(answer), .. })) = io.sent.pop() else {
            panic!("it has no answer")
        };
        assert!(
            answer.token.snapshot() == FRONTIER,
            "a chain of {length} needs a snapshot that no store has"
        );
    }
}

/// The ledgers that a guarded attempt is sent to, once its first has said twice that its key moved at `cutover`.
fn ledgers_after_a_move(cutover: Time) -> Vec<u16> {
    let io = &mut Outbox::default();
    let executor = &mut with_call("byName", r#"{"name":"a"}"#, io);
    (0..5).for_each(|_| _ = executor.poll(io));
    let Some(Append::Submit { id, .. }) = io.appends.pop() else { panic!("nothing was submitted") };
    let growths = vec![Growth { from: 1, to: 2, cutover: None, expired_by: None }];
    let directory =
        Directory { ledgers: vec![vec![address(20)], vec![address(21)]], growths, ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    for _ in 0..2 {
        let verdict = Verdict::Moved { to: 1, cutover, expiry: None };
        executor.receive(
            Peer::At(address(20)),
            Append::Verdict { id, verdict, commit_time: Default::default() }.into(),
            io,
        );
        (0..5).for_each(|_| _ = executor.poll(io));
    }
    io.appends
        .iter()
        .filter_map(|it| match it {
            Append::Submit { ledger, attempt, .. } if !attempt.only_asks() => Some(*ledger),
            _ => None,
        })
        .collect()
}

#[test]
fn rule_742_an_attempt_goes_on_to_an_added_ledger_only_if_it_has_seen_all_up_to_the_cutover() {
    assert_eq!(ledgers_after_a_move(FRONTIER), [1]);
    assert!(!ledgers_after_a_move(FRONTIER + Duration::from_millis(1)).contains(&1));
}

#[test]
fn a_detour_to_a_keys_old_owner_is_taken_again_at_once() {
    let io = &mut Outbox::default();
    let mut executor = with_call("byName", "{}", io);
    let directory = Directory {
        ledgers: vec![vec![address(20), address(21)], vec![address(22)]],
        growths: vec![Growth { from: 1, to: 2, cutover: None, expired_by: None }],
        ..Directory::default()
    };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    let next = |after: u64, executor: &mut Executor, io: &mut Outbox| {
        io.now = io.now + Duration::from_millis(after);
        (0..5).for_each(|_| _ = executor.poll(io));
        io.appends.pop()
    };
    next(0, &mut executor, io);
    let Some(Append::Detour { id, .. }) = next(1100, &mut executor, io) else { panic!("it takes no detour") };
    let moved = Verdict::Moved { to: 1, cutover: Time::ZERO, expiry: None };
    for (member, verdict) in [(21, moved), (22, Verdict::Behind(View::default()))] {
        let verdict = Append::Verdict { id, verdict, commit_time: Default::default() };
        executor.receive(Peer::At(address(member)), verdict.into(), io);
    }
    let rerun = next(0, &mut executor, io);
    assert!(matches!(rerun, Some(Append::Detour { ledger: 0, .. })), "{rerun:?}");
}
