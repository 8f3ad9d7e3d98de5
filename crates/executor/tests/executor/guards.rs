//! Which guard a function's writes are saved under, and what a busy guard's tokens cost.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Origin, Record};
use hence_runtime::Limits;
use hence_wire::auth::Caller;
use hence_wire::failure::Failure;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Request};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::{Machine, Peer};

use crate::rig::{CALLER, FRONTIER, Outbox, address, connect_cache, query, start};

const APP: &str = "import { counter, mutation, query } from 'hence';
    const counts = counter('counts');
    export const look = query(() => 1);
    export const byName = mutation({ guard: 'name' }, (ctx) => counts.add(ctx, 'a', 1));
    export const byUser = mutation({ access: 'anyone', guard: '$user' }, (ctx) => counts.add(ctx, 'a', 1));";

/// The guard under which a call with no credential writes. Its ledger has the `earlier` outcome for its first attempt.
fn guard_of_writes(function: &str, arguments: &str, mut earlier: Option<Failure>) -> Option<u128> {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits::default(), io);
    let request = Request {
        key: Some(IdempotencyKey::Client { key: "k".into(), sent: Time::ZERO }),
        arguments: arguments.into(),
        caller: Caller { user: None, is_end_user: true },
        ..query(1, function)
    };
    executor.receive(CALLER, Invoke::Request(request).into(), io);
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    loop {
        (0..5).for_each(|_| _ = executor.poll(io));
        let Some(Append::Submit { id, attempt, .. }) = io.appends.pop() else { panic!("it has given up") };
        if earlier.is_none() && !attempt.writes.is_empty() {
            return attempt.guard;
        }
        let verdict = match earlier.take() {
            Some(failure) => {
                Verdict::Earlier { outcome: failure.into(), token: View::default(), barrier: None }
            }
            None => Verdict::Saved(Stamp::new(Time(9), 0)),
        };
        let verdict = Append::Verdict { id, verdict, commit_time: Duration::ZERO };
        executor.receive(Peer::At(address(20)), verdict.into(), io);
    }
}

/// The first attempt ran with a schema that changed the argument, and was lost after its move. A deploy has removed the schema.
#[test]
fn a_retry_that_earlier_code_has_sent_to_another_guard_comes_back_to_its_functions() {
    let [fresh, moved] = [None, Some(Failure::Moved(7))]
        .map(|earlier| guard_of_writes("byName", r#"{"name":"Ada"}"#, earlier));
    assert_eq!(moved, fresh);
}

#[test]
fn a_caller_who_is_no_user_cannot_choose_a_users_guard() {
    let [plain, chosen] =
        ["{}", r#"{"$user":"ada"}"#].map(|arguments| guard_of_writes("byUser", arguments, None));
    assert_eq!(chosen, plain);
}

/// The session has made one call, which was the last of a chain. Another ledger's outage holds the frontier back.
#[test]
#[should_panic(expected = "a chain of 17 needs")]
fn known_issue_a_query_after_a_long_chain_waits_for_the_frontier() {
    for length in [16, 17] {
        let io = &mut Outbox::default();
        let mut executor = start(APP, Limits::default(), io);
        let mut token = View::at(FRONTIER);
        for stamp in (10..10 + length).map(|time| Stamp::new(Time(time), 0)) {
            let record = Record { origin: Origin { stamp, view: token.clone() }, writes: Vec::new() };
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
