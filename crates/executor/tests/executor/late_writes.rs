//! What a remove with `onlySeen` covers.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{MAX_REFERENCES, Session, Signer, Stamp, Time, View};
use hence_executor::Executor;
use hence_lattice::{Adds, Elements, Origin, Record, Value};
use hence_runtime::Limits;
use hence_wire::message::append::{Append, Attempt, Verdict};
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Refusal, Request};
use hence_wire::message::miss::Miss;
use hence_wire::message::read::Unable;
use hence_wire::message::watch::Directory;
use hence_wire::{Machine, Peer, Settings};

use crate::rig::{CALLER, Outbox, address, query, start};

const APP: &str = "import { mutation, register, set, versions } from 'hence';
    const drafts = versions('drafts');
    export const revise = mutation((ctx) => drafts.put(ctx, 'post', 2, { onlySeen: true }));
    const hidden = set('hidden');
    export const unhide = mutation((ctx) => hidden.remove(ctx, 'post', 'eve', { onlySeen: true }));
    export const keepOne = mutation(async (ctx) => {
        hidden.remove(ctx, 'post', 'eve', { onlySeen: true });
        if (!(await hidden.has(ctx, 'post', 'eve'))) throw 'nobody would be left';
    });
    export const readIfNoneLeft = mutation(async (ctx) => {
        hidden.remove(ctx, 'post', 'eve', { onlySeen: true });
        if (!(await hidden.has(ctx, 'post', 'eve'))) await pages.get(ctx, 'too large');
    });
    export const tryToKeepOne = mutation((ctx) => ctx.call(keepOne, {}).catch(String));
    export const unhideAny = mutation((ctx) => hidden.remove(ctx, ctx.uuid(), 'eve', { onlySeen: true }));
    const pages = register('pages');
    const many = (length, make) => Promise.all(Array.from({ length }, (_, n) => make(n)));
    export const read = mutation((ctx, id) => pages.get(ctx, id));
    export const check = mutation(async (ctx) => { await pages.get(ctx, 'small'); throw 0 });
    export const both = mutation((ctx) => Promise.all([ctx.call(check, {}), ctx.call(read, 'large')]));
    export const unhideAll = mutation((ctx) => many(20, (n) => ctx.call(unhideOne, `${n}`)));
    export const unhideOne = mutation((ctx, id) => hidden.remove(ctx, id, 'eve', { onlySeen: true }));
    export const afterLarge = mutation(async (ctx) => { await ctx.call(both, {}).catch(() => {}); await ctx.call(unhideAll, {}) });
    export const readAndUnhide = mutation((ctx, { id, isEndless }) => {
        hidden.remove(ctx, isEndless ? ctx.uuid() : id, 'eve', { onlySeen: true });
        return pages.get(ctx, `small${id}`);
    });
    export const besideReads = mutation((ctx) => many(900, (n) => ctx.call(readAndUnhide, { id: `${n}` })));
    export const anyBesideReads = mutation((ctx) => many(100, (n) => ctx.call(readAndUnhide, { id: n, isEndless: true })));
    export const beforeHeavy = mutation(async (ctx) => {
        hidden.remove(ctx, 'post', 'eve', { onlySeen: true });
        for (let n = 0; n < 40; n++) await hidden.has(ctx, `heavy${n}`, 'eve');
    });
    export const anyAfterHeavy = mutation(async (ctx) => {
        for (let n = 0; n < 40; n++) await hidden.has(ctx, `heavy${n}`, 'eve');
        hidden.remove(ctx, ctx.uuid(), 'eve', { onlySeen: true });
    });
    export const besideLarge = mutation((ctx) =>
        Promise.all([many(12, (n) => ctx.call(read, `large${n}`).catch(() => {})), ctx.call(unhideAll, {})]));";

/// That of a session which wrote 100 ms after its snapshot, and so did not see what others wrote meanwhile.
fn token() -> View {
    let mut token = View::at(Time::from_millis(1000));
    token.include(Stamp::new(Time::from_millis(1100), 0));
    token
}

/// What a callee gives as covered if it cannot tell, so that its request is refused.
fn undecided() -> View {
    View::at(Time::MAX)
}

fn covered(age: Duration, settings: Settings, adds: &Adds) -> View {
    covered_by("unhide", token(), age, settings, adds)
}

fn covered_by(function: &str, seen: View, age: Duration, settings: Settings, adds: &Adds) -> View {
    removes(function, seen, age, settings, adds).0.remove(0)
}

/// What each remove covers, and after how many reads. `adds` are the member's inserts, which are not cached.
fn removes(function: &str, seen: View, age: Duration, settings: Settings, adds: &Adds) -> (Vec<View>, usize) {
    removes_under(Directory { settings, ..Directory::default() }, function, seen, age, adds)
}

fn removes_under(
    directory: Directory,
    function: &str,
    seen: View,
    age: Duration,
    adds: &Adds,
) -> (Vec<View>, usize) {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits::default(), io);
    let view = View::at(token().snapshot() + age);
    let mut call = crate::rig::callee(view, 1, function);
    call.scope.seen = seen;
    call.scope.now = Time::ZERO;
    executor.receive(CALLER, Invoke::Call(call).into(), io);
    executor.poll(io);
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    // By then it has stopped waiting for its cache to reach the snapshot.
    io.now = io.now + Duration::from_millis(25);
    executor.poll(io);
    let members = vec![("eve".into(), adds.clone()), ("x".repeat(2 << 20).into(), adds.clone())];
    let (heavy, mut reads) = (Value::Set(Arc::new(Elements::stretch(None, members, true))), 0);
    for _ in 0..1000 {
        while executor.poll(io) == io.now {}
        if let Some((server, Miss::Read { id, query, .. })) = io.misses.pop() {
            let values = query.wants.iter().map(|want| match want.key.id.as_str() {
                id if id.starts_with("large") => Err(Unable::TooLarge),
                id if id.starts_with("small") => Ok(Some(Value::Register(None))),
                id if id.starts_with("heavy") => Ok(Some(heavy.clone())),
                _ if function == "revise" => Ok(Some(versions(adds))),
                _ => Ok(Some(Value::Set(Arc::new(Elements::one("eve", Some(adds.clone())))))),
            });
            let filled = Miss::Filled { id, values: values.collect(), timing: Default::default() };
            executor.receive(server, filled.into(), io);
            reads += 1;
        }
    }
    let [(_, Invoke::Return { returned: Ok(returned), .. })] = &io.sent[..] else {
        panic!("it has sent {:?}", io.sent)
    };
    (returned.writes.iter().map(|write| write.op.seen().unwrap().clone()).collect(), reads)
}

fn versions(adds: &Adds) -> Value {
    Value::Versions(adds.stamps().iter().map(|&stamp| (stamp, "1".into())).collect())
}

fn adds(millis: &[u64]) -> Adds {
    millis.iter().map(|&millis| Stamp::new(Time::from_millis(millis), 0)).collect()
}

#[test]
fn a_remove_never_covers_more_than_its_token_saw() {
    let mut collapsed = adds(&[1050, 1100]);
    collapsed.collapse(Time::from_millis(2000));
    let plain = View::at(token().snapshot());
    // It cannot cover its session's own add without the other, and must not leave that in silence.
    for (adds, if_old) in
        [(adds(&[1050]), plain), (adds(&[1050, 1100]), undecided()), (collapsed, undecided())]
    {
        assert_eq!(covered(Duration::from_secs(19), Settings::default(), &adds), token());
        for millis in [20_050, 21_000, 86_400_000] {
            let covered = covered(Duration::from_millis(millis), Settings::default(), &adds);
            assert_eq!(covered, if_old);
        }
    }
}

#[test]
fn an_old_token_still_removes_its_sessions_own_add() {
    for adds in [adds(&[1100]), adds(&[900, 1100, 1200])] {
        let covered = covered(Duration::from_secs(3600), Settings::default(), &adds);
        assert_eq!(covered, View::at(Time::from_millis(1100)));
    }
}

#[test]
fn rule_352_calls_ask_together_again_once_the_one_that_read_too_much_is_dropped() {
    let (covered, reads) =
        removes("afterLarge", token(), Duration::from_secs(3600), Settings::default(), &adds(&[1100]));
    assert_eq!(covered, vec![View::at(Time::from_millis(1100)); 20]);
    assert!(reads < 10, "{reads} reads");
}

#[test]
fn rule_353_reads_that_are_too_large_use_up_no_reruns_of_the_removes_beside_them() {
    let (covered, _) =
        removes("besideLarge", token(), Duration::from_secs(3600), Settings::default(), &adds(&[1100]));
    assert_eq!(covered, vec![View::at(Time::from_millis(1100)); 20]);
}

#[test]
fn rule_353_plain_reads_use_up_no_reruns_of_the_removes_beside_them() {
    let (covered, _) =
        removes("besideReads", token(), Duration::from_secs(3600), Settings::default(), &adds(&[1100]));
    let left = covered.iter().filter(|&covered| *covered != View::at(Time::from_millis(1100))).count();
    assert_eq!((covered.len(), left), (900, 0));
}

#[test]
fn callees_that_read_and_remove_from_another_set_in_each_run_still_end() {
    let (covered, _) =
        removes("anyBesideReads", token(), Duration::from_secs(3600), Settings::default(), &adds(&[1050]));
    assert_eq!(covered, vec![undecided(); 100]);
}

/// `token()` as a build from before rule 161 signed it.
const OLD_TOKEN: &str = "AQAAAAAAD0JAAAAAAQyOAADgBwCDm8mohb1UqKE";

/// The attempt of a request with these tokens, if the member's inserts, or the puts, are these. It comes with its id.
fn attempt_with(header: &str, function: &str, adds: &Adds, io: &mut Outbox) -> (Executor, u64, Arc<Attempt>) {
    let mut executor = start(APP, Limits::default(), io);
    let Session { seen, maybe_seen, .. } = Signer::new(&[1; 32]).read(header.as_bytes()).unwrap();
    let key = Some(IdempotencyKey::Client {
        key: "k".into(),
        sent: Time::ZERO,
        former: Vec::new(),
        route: Default::default(),
        salt: None,
    });
    let request =
        Request { key, token: View::at(Time::from_millis(2000)), seen, maybe_seen, ..query(1, function) };
    executor.receive(CALLER, Invoke::Request(request).into(), io);
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    io.now = io.now + Duration::from_millis(25);
    while executor.poll(io) == io.now {}
    let Some((server, Miss::Read { id, .. })) = io.misses.pop() else { panic!("nothing was read") };
    let value = match function {
        "revise" => versions(adds),
        _ => Value::Set(Arc::new(Elements::one("eve", Some(adds.clone())))),
    };
    executor.receive(
        server,
        Miss::Filled { id, values: Ok(vec![Some(value)]), timing: Default::default() }.into(),
        io,
    );
    while executor.poll(io) == io.now {}
    if let Some((server, Miss::Read { id, .. })) = io.misses.pop() {
        let values = Err(hence_wire::message::read::Unable::TooLarge);
        executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
        while executor.poll(io) == io.now {}
    }
    let Some(Append::Submit { id, attempt, .. }) = io.appends.pop() else { panic!("nothing was submitted") };
    (executor, id, attempt)
}

#[test]
fn a_token_that_cannot_tell_whether_it_saw_a_write_is_refused_unless_its_key_has_an_outcome() {
    let traded = Signer::new(&[1; 32]).join(OLD_TOKEN.as_bytes()).unwrap();
    for (header, function) in [(OLD_TOKEN, "unhide"), (OLD_TOKEN, "revise"), (&traded, "unhide")] {
        for has_receipt in [false, true] {
            let io = &mut Outbox::default();
            let (mut executor, id, attempt) = attempt_with(header, function, &adds(&[1100]), io);
            assert!(attempt.only_asks() && attempt.writes().is_empty());
            let earlier =
                Verdict::Earlier { outcome: attempt.outcome.clone(), token: token(), barrier: None };
            let verdict = if has_receipt { earlier } else { Verdict::NoReceipt };
            let judged = Append::Verdict { id, verdict, commit_time: Default::default() };
            executor.receive(Peer::At(address(20)), judged.into(), io);
            let [(_, Invoke::Reply { reply, .. })] = &io.sent[..] else { panic!("{:?}", io.sent) };
            assert_eq!(reply.as_ref().err(), (!has_receipt).then_some(&Refusal::TokenTooOld));
        }
    }
}

#[test]
fn nor_is_an_error_saved_that_follows_from_such_a_write() {
    for function in ["keepOne", "tryToKeepOne", "readIfNoneLeft"] {
        let (.., attempt) = attempt_with(OLD_TOKEN, function, &adds(&[1100, 1200]), &mut Outbox::default());
        assert!(attempt.only_asks(), "{function} saves {:?}, though the add at 1200 stays", attempt.outcome);
    }
}

#[test]
fn such_a_token_serves_for_writes_that_it_can_tell_about() {
    for function in ["unhide", "revise"] {
        let (.., attempt) = attempt_with(OLD_TOKEN, function, &adds(&[900, 1200]), &mut Outbox::default());
        assert_eq!(attempt.writes()[0].op.seen(), Some(&View::at(token().snapshot())));
    }
}

#[test]
fn a_token_from_before_the_upgrade_covers_no_add_that_an_earlier_build_collapsed() {
    // All that such a build kept of the session's add and of an unseen one at 1050.
    let (signer, collapsed) = (Signer::new(&[1; 32]), adds(&[1100]));
    for header in [OLD_TOKEN.into(), signer.join(OLD_TOKEN.as_bytes()).unwrap()] {
        let session = signer.read(header.as_bytes()).unwrap();
        assert!(session.view.holds_all_of(&token()));
        let covered =
            covered_by("unhide", session.seen, Duration::from_secs(3600), Settings::default(), &collapsed);
        assert_eq!(covered, View::at(token().snapshot()), "an unseen add was removed");
    }
}

#[test]
fn a_function_that_removes_from_another_set_in_each_run_still_ends() {
    let covered =
        covered_by("unhideAny", token(), Duration::from_secs(3600), Settings::default(), &adds(&[1050]));
    assert_eq!(covered, undecided());
}

#[test]
fn a_longer_history_does_not_make_old_references_usable() {
    let (first_history, history) = (Some(Duration::from_secs(6)), Duration::from_secs(120));
    let settings = Settings { first_history, history, ..Settings::default() };
    assert_eq!(covered(Duration::from_secs(10), settings, &adds(&[1050, 1100])), undecided());
}

fn stamp(number: usize) -> Stamp {
    Stamp::new(Time(10 * number as u64), 0)
}

/// Runs a mutation whose token is full of references. Returns its attempt, with the id of that.
fn attempt_with_a_full_token(io: &mut Outbox) -> (Executor, u64, Arc<Attempt>) {
    let mut executor = start(APP, Limits::default(), io);
    let mut token = View::default();
    for stamp in (1..=MAX_REFERENCES).map(stamp) {
        let record = Record { origin: Origin::new(stamp, token.clone()), writes: Vec::new() };
        executor.receive(Peer::At(address(20)), Append::Fetched(stamp, Some(Arc::new(record))).into(), io);
        token.include(stamp);
    }
    let key = Some(IdempotencyKey::Client {
        key: "k".into(),
        sent: Time::ZERO,
        former: Vec::new(),
        route: Default::default(),
        salt: None,
    });
    executor.receive(CALLER, Invoke::Request(Request { key, token, ..query(1, "unhide") }).into(), io);
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    io.now = io.now + Duration::from_millis(25);
    executor.poll(io);
    let Some(Append::Submit { id, attempt, .. }) = io.appends.pop() else { panic!("nothing was submitted") };
    (executor, id, attempt)
}

#[test]
fn a_sessions_seventeenth_write_gives_a_token_of_only_what_it_could_read() {
    let (.., attempt) = attempt_with_a_full_token(&mut Outbox::default());
    let origin = Origin::new(stamp(MAX_REFERENCES + 1), attempt.view.clone());
    assert_eq!(origin.token().snapshot(), attempt.view.snapshot());
}

#[test]
fn a_retry_has_seen_only_its_own_view_and_its_first_attempts() {
    let io = &mut Outbox::default();
    let (mut executor, id, attempt) = attempt_with_a_full_token(io);
    let mut token = View::default();
    (100..110).for_each(|number| token.include(stamp(number)));
    let verdict = Verdict::Earlier { outcome: attempt.outcome.clone(), token: token.clone(), barrier: None };
    let judged = Append::Verdict { id, verdict, commit_time: Default::default() };
    executor.receive(Peer::At(address(20)), judged.into(), io);
    let [(_, Invoke::Reply { reply: Ok(answer), .. })] = &io.sent[..] else { panic!("{:?}", io.sent) };
    token.unite(&attempt.view);
    assert_eq!(answer.token, token);
}

#[test]
fn rule_353_what_a_remove_has_asked_for_outlasts_heavier_copies() {
    let covered =
        covered_by("beforeHeavy", token(), Duration::from_secs(3600), Settings::default(), &adds(&[1100]));
    assert_eq!(covered, View::at(Time::from_millis(1100)));
}

#[test]
fn a_remove_of_another_name_in_each_run_ends_undecided_after_heavy_reads() {
    let covered =
        covered_by("anyAfterHeavy", token(), Duration::from_secs(3600), Settings::default(), &adds(&[1100]));
    assert_eq!(covered, View::at(Time::MAX));
}

#[test]
fn an_import_whose_time_is_lost_is_overruled_only_by_tokens_that_surely_saw_it() {
    let at = |millis| View::at(Time::from_millis(millis));
    let undated = Stamp::undated_import(Time::from_millis(1000));
    let (as_stored, dated) = (Stamp::new(Time(1000), 0), Stamp::new(Time::from_millis(2000), 0));
    for (stamp, token, expected) in [
        (undated, 1000, undecided()),
        (undated, 2999, undecided()),
        (undated, 3000, at(3000)),
        (undated, 999, at(0)),
        (as_stored, 1500, undecided()),
        (as_stored, 3000, at(3000)),
        (as_stored, 0, at(0)),
        // Another replica may have it undated.
        (dated, 1500, at(0)),
        (dated, 2500, at(2500)),
    ] {
        for function in ["unhide", "revise"] {
            let directory =
                Directory { imports_forgotten_by: Time::from_millis(3000), ..Directory::default() };
            let (covered, _) =
                removes_under(directory, function, at(token), Duration::from_secs(3600), &Adds::only(stamp));
            assert_eq!(covered[0], expected, "{function} of {stamp:?} with a token from {token}");
        }
    }
}
