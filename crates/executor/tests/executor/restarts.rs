//! An attempt that was sent again gets a verdict for each copy, and each may begin its request again.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_executor::Executor;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Request};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::{Machine, Peer};

use crate::callees::wrote;
use crate::guards::{judge, with_call};
use crate::rig::{CALLER, Outbox, address, query, start};

/// Lets an executor work, and returns the calls that it has sent.
fn run(executor: &mut Executor, io: &mut Outbox) -> Vec<(Peer, u64)> {
    (0..5).for_each(|_| _ = executor.poll(io));
    Vec::from_iter(io.sent.drain(..).filter_map(|(to, message)| match message {
        Invoke::Call(call) => Some((to, call.id)),
        Invoke::Reply { reply, .. } => panic!("nothing has been saved, and it answered {reply:?}"),
        _ => None,
    }))
}

fn answer(executor: &mut Executor, calls: &[(Peer, u64)], io: &mut Outbox) {
    for &(from, id) in calls {
        executor.receive(from, Invoke::Return { id, returned: Ok(wrote(0)) }.into(), io);
    }
    run(executor, io);
}

#[test]
fn a_request_that_is_begun_again_while_it_waits_has_one_run() {
    let io = &mut Outbox::default();
    let executor = &mut with_call("slowly", r#"{"name": "a"}"#, io);
    let calls = run(executor, io);
    answer(executor, &calls, io);
    let Some(Append::Submit { id, .. }) = io.appends.pop() else { panic!("it has made no attempt") };
    let lose_race = |executor: &mut Executor, token, io: &mut Outbox| {
        let verdict =
            Append::Verdict { id, verdict: Verdict::Behind(token), commit_time: Default::default() };
        executor.receive(Peer::At(address(20)), verdict.into(), io);
        run(executor, io)
    };

    // It waits for its cache to get so far, and then goes round it.
    for time in [10, 20] {
        assert_eq!(lose_race(executor, View::at(Time(time)), io), []);
    }
    io.now = io.now + Duration::from_millis(200);
    let calls = run(executor, io);
    // It waits for a record that never comes, and the callees of what it has given up return meanwhile.
    let mut token = View::at(Time(20));
    token.extend([Stamp::new(Time(30), 0)]);
    lose_race(executor, token, io);
    answer(executor, &calls, io);
    assert_eq!(calls.len(), 1);
}

/// `maxLag` stands in for a key that has expired above the snapshot.
#[test]
fn rule_921_a_request_that_catches_up_behind_another_of_its_guard_has_a_snapshot_at_its_time() {
    let app = "import { counter, mutation } from 'hence';
        const counts = counter('counts');
        export const check = mutation({ guard: 'name' }, (ctx) => (ctx.maxLag(0), counts.add(ctx, 'checks', 1)));
        export const visit = mutation({ guard: 'name' }, (ctx) => counts.add(ctx, 'visits', 1));";
    let io = &mut Outbox::default();
    let executor = &mut start(app, Default::default(), io);
    for (id, function, date) in [(1, "check", 500), (2, "visit", 900)] {
        let key = IdempotencyKey::Client {
            key: function.into(),
            sent: Time::ZERO,
            former: Vec::new(),
            route: Default::default(),
            salt: None,
        };
        let (key, arguments, date) = (Some(key), r#"{"name": "a"}"#.into(), Time(date));
        executor.receive(
            CALLER,
            Invoke::Request(Request { key, arguments, date, ..query(id, function) }).into(),
            io,
        );
    }
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    let visit = judge(executor, Verdict::Saved(Stamp::new(Time(1000), 0)), io);
    assert_eq!(visit.now(), Time(900), "the visit has had the turn meanwhile");

    // It waits for its cache to get so far, and then goes round it.
    (0..5).for_each(|_| _ = executor.poll(io));
    io.now = io.now + Duration::from_millis(200);
    let check = judge(executor, Verdict::Saved(Stamp::new(Time(2000), 0)), io);
    assert_eq!((check.view.snapshot(), check.now()), (Time(1000), Time(1000)));
}
