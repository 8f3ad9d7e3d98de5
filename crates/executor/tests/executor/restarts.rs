//! An attempt that was sent again gets a verdict for each copy, and each may begin its request again.

use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_executor::Executor;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::invoke::Invoke;
use hence_wire::{Machine, Peer};

use crate::callees::wrote;
use crate::guards::with_call;
use crate::rig::{Outbox, address};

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
