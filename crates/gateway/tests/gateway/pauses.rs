//! Jobs that an operator has paused.

use hence_causal::Time;
use hence_gateway::Gateway;
use hence_wire::message::dispatch::{Action, Dispatch, Order, Step, Task};
use hence_wire::message::invoke::{Invoke, Refusal};
use hence_wire::{Machine, Peer};

use crate::rig::{MILLISECOND, Rig};
use crate::stand_ins::{BUSY, Executor};

#[test]
fn a_job_that_an_executor_turns_away_is_not_sent_again_after_a_pause() {
    for (refusal, is_paused) in
        [(BUSY, false), (BUSY, true), (Refusal::Unavailable, true), (Refusal::OtherCode, true)]
    {
        let mut rig = Rig::new(1, MILLISECOND);
        let (executor, dispatcher) = (rig.executors[0], rig.controllers[0]);
        let action = Action::Run { job: Default::default(), at: 0, is_timed: false };
        let order = Box::new(Order {
            app: "app".into(),
            namespace: "app".into(),
            task: Task { function: "hide".into(), arguments: "{}".into(), user: None },
            step: Step { action, number: 0, progress: Default::default(), starter: 1, may_be_first: false },
            snapshot: Time::ZERO,
            start: Default::default(),
        });
        rig.world.drive(executor, |executor: &mut Executor, _| executor.delay = 60_000 * MILLISECOND);
        rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| {
            gateway.receive(Peer::At(dispatcher), Dispatch::Start { id: 1, order }.into(), io)
        });
        rig.run(10);
        rig.set(&[0, 1, 2], |controller| {
            controller.map.version += 1;
            controller.map.apps.get_mut("app").unwrap().jobs_paused = is_paused;
        });
        rig.run(500);
        let reply = Invoke::Reply { id: rig.seen(0)[0].id, reply: Err(refusal), load: Default::default() };
        rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| {
            gateway.receive(Peer::At(executor), reply.into(), io)
        });
        rig.run(2000);
        assert_eq!(rig.seen(0).len(), if is_paused { 1 } else { 2 }, "{refusal:?}");
    }
}
