//! A call that is given up must stop all the way down, or retries multiply with each level.

use std::time::Duration;

use hence_causal::View;
use hence_executor::Executor;
use hence_wire::message::invoke::{Call, Invoke};
use hence_wire::{Machine, Peer};

use crate::rig::{CALLER, FRONTIER, Outbox, connect_cache, start};

const APP: &str = "import { query } from 'hence';
    export const down = query((ctx) => ctx.call(down, {}, { affinity: 'a' }));";
const TICKET: u64 = 7;

/// An executor in the middle of a chain, with the callee that it waits for and that call's id.
fn in_the_middle(io: &mut Outbox) -> (Executor, Peer, u64) {
    let mut executor = start(APP, hence_runtime::Limits::default(), io);
    let call = Call { may_write: false, ..crate::rig::callee(View::at(FRONTIER), TICKET, "down") };
    executor.receive(CALLER, Invoke::Call(call).into(), io);
    connect_cache(&mut executor, io);
    match io.sent.pop() {
        Some((callee, Invoke::Call(call))) => (executor, callee, call.id),
        other => panic!("it sent {other:?}"),
    }
}

#[test]
fn giving_up_a_call_cancels_its_callee_and_tries_it_nowhere_else() {
    let cancel: fn(&mut Executor, &mut Outbox) =
        |executor, io| executor.receive(CALLER, Invoke::Cancel(TICKET).into(), io);
    for give_up in [cancel, |executor, io| executor.lost(CALLER, io)] {
        let io = &mut Outbox::default();
        let (mut executor, callee, id) = in_the_middle(io);
        io.sent.clear();
        give_up(&mut executor, io);
        for _ in 0..500 {
            executor.poll(io);
            io.now = io.now + Duration::from_millis(10);
        }
        assert!(
            matches!(io.sent[..], [(to, Invoke::Cancel(it))] if (to, it) == (callee, id)),
            "{:?}",
            io.sent
        );
        assert!(executor.is_idle());
    }
}

#[test]
fn only_its_own_caller_can_cancel_a_call() {
    let io = &mut Outbox::default();
    let (mut executor, ..) = in_the_middle(io);
    executor.receive(Peer::Caller(2), Invoke::Cancel(TICKET).into(), io);
    assert!(!executor.is_idle());
}
