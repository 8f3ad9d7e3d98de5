//! Which gateway sends a request that has been claimed, and when.

use std::sync::mpsc::{Receiver, channel};

use hence_gateway::Delivery;
use hence_jobs::outgoing::Incoming;
use hence_simnet::{Fate, GENESIS};
use hence_wire::map::Role;
use hence_wire::message::admin::Edit;
use hence_wire::message::append::Append;
use hence_wire::message::dispatch::Dispatch;
use hence_wire::message::invoke::{Bundle, Invoke};
use hence_wire::{Message, Moment, Peer};

use super::on_a_large_stack;
use super::rig::{MILLISECOND, NEAR, Rig, SECOND};

const APP: &str = "import { mutation } from 'hence';
    export const send = mutation((ctx) => ctx.send({ url: 'http://outside/', headers: { 'Idempotency-Key': ctx.uuid() } }));
    export const heard = mutation(() => {});
    export const ask = mutation((ctx) => ctx.send({ url: 'http://outside/', headers: { 'Idempotency-Key': 'k' } }, heard, {}));";

fn sending(body_bytes: usize) -> (Rig, Receiver<()>) {
    let mut rig = Rig::cold(NEAR);
    rig.cluster.install(Bundle::of(APP));
    let (note_request, requests) = channel();
    rig.cluster.answer_sends_with(move |Delivery { reply, .. }| {
        note_request.send(()).unwrap();
        reply.send(Ok(Incoming { status: 200, body: "x".repeat(body_bytes), ..Incoming::default() }));
    });
    (rig, requests)
}

#[test]
fn only_one_of_the_gateways_that_are_given_an_order_sends_its_request() {
    on_a_large_stack(|| {
        let ((mut rig, requests), (note_order, orders)) = (sending(0), channel());
        rig.cluster.world.set_filter(move |it| {
            if let Message::Dispatch(Dispatch::Start { order, .. }) = it.message {
                _ = note_order.send(order.clone());
            }
            Fate::Deliver
        });
        rig.offer(&[], 3 * SECOND);
        rig.arrive("send", 0);
        rig.offer(&[], 3 * SECOND);
        let (order, dispatcher) = (orders.try_recv().unwrap(), rig.cluster.world.add_probe("dispatcher"));
        for node in rig.cluster.nodes_with(Role::Gateway) {
            let gateway = Peer::At(rig.cluster.nodes[node].roles[&Role::Gateway]);
            rig.cluster.world.send(dispatcher, gateway, Dispatch::Start { id: 0, order: order.clone() });
        }
        rig.offer(&[], 3 * SECOND);
        assert_eq!(requests.try_iter().count(), 1);
    });
}

#[test]
fn a_request_that_was_claimed_before_a_pause_leaves_only_after_it() {
    on_a_large_stack(|| {
        let (mut rig, requests) = sending(0);
        rig.offer(&[], 3 * SECOND);
        rig.cluster.world.set_filter(|it| match it.message {
            Message::Invoke(Invoke::Reply { .. }) => Fate::Hold,
            _ => Fate::Deliver,
        });
        rig.arrive("send", 0);
        rig.offer(&[], SECOND / 5);
        let app = rig.cluster.map().apps.keys().next().unwrap().clone();
        for paused in [true, false] {
            rig.cluster.edit(Edit::PauseJobs { app: app.clone(), paused });
            // The operator tries controllers at random until one answers.
            let asked = rig.cluster.world.now();
            while !rig.cluster.is_operator_idle() {
                assert!(rig.offer(&[], MILLISECOND).end < asked + 2 * SECOND, "the edit is not acknowledged");
            }
            rig.cluster.world.set_filter(|_| Fate::Deliver);
            rig.offer(&[], 3 * SECOND);
            assert_eq!(requests.try_iter().count(), usize::from(!paused));
        }
    });
}

/// Holds up the first step whose arguments are as long as a response's body, until 2 s after a pause. To an executor, a gateway
/// that freezes with a step in its buffer is the same. Returns how many attempts that step makes.
fn attempts_of_a_late_step(function: &'static str, body_bytes: usize) -> usize {
    let ((mut rig, requests), (note_step, steps)) = (sending(body_bytes), channel());
    rig.offer(&[], 3 * SECOND);
    rig.cluster.world.set_filter(move |it| match it.message {
        Message::Invoke(Invoke::Request(request))
            if request.step.as_ref().is_some_and(|step| step.action.can_be_paused())
                && request.arguments.len() >= body_bytes =>
        {
            _ = note_step.send(());
            Fate::Hold
        }
        _ => Fate::Deliver,
    });
    let (asked, _) = (rig.cluster.world.now(), rig.arrive(function, 0));
    while steps.try_recv().is_err() {
        assert!(rig.offer(&[], MILLISECOND).end < asked + 10 * SECOND, "there is no such step");
    }
    let app = rig.cluster.map().apps.keys().next().unwrap().clone();
    rig.cluster.edit(Edit::PauseJobs { app: app.clone(), paused: true });
    rig.offer(&[], 2 * SECOND);
    assert!(rig.cluster.is_operator_idle());
    let (note_attempt, attempts) = channel();
    rig.cluster.world.set_filter(move |it| {
        if let Message::Append(Append::Submit { .. }) = it.message {
            _ = note_attempt.send(());
        }
        Fate::Deliver
    });
    rig.offer(&[], 3 * SECOND);
    let while_paused = attempts.try_iter().count();
    rig.cluster.edit(Edit::PauseJobs { app, paused: false });
    rig.offer(&[], 10 * SECOND);
    assert_eq!(requests.try_iter().count(), 1);
    while_paused
}

#[test]
fn a_step_that_reaches_its_executor_long_after_a_pause_is_not_taken() {
    on_a_large_stack(|| assert_eq!(attempts_of_a_late_step("send", 0), 0, "the step has been taken"));
}

#[test]
#[should_panic(expected = "the step has been taken")]
fn known_issue_a_large_step_that_reaches_its_executor_long_after_a_pause_is_taken() {
    let mut attempts = [0; 2];
    on_a_large_stack(|| attempts = [60_000, 70_000].map(|bytes| attempts_of_a_late_step("ask", bytes)));
    assert_eq!(attempts[0], 0);
    assert_eq!(attempts[1], 0, "the step has been taken");
}

/// The thread that sends requests may run before the gateway's own does.
#[test]
fn the_permit_of_a_frozen_gateways_request_has_ended_when_a_pause_returns() {
    on_a_large_stack(|| {
        let (mut rig, (hold, deliveries)) = (Rig::cold(NEAR), channel());
        rig.cluster.install(Bundle::of(APP));
        rig.cluster.answer_sends_with(move |delivery| hold.send(delivery).unwrap());
        rig.offer(&[], 3 * SECOND);
        rig.arrive("send", 0);
        rig.offer(&[], 3 * SECOND);
        let permit = deliveries.try_recv().unwrap().reply.permit();
        let gateways = rig.cluster.nodes_with(Role::Gateway).into_iter().map(|node| &rig.cluster.nodes[node]);
        let hosts = Vec::from_iter(gateways.map(|node| node.host));
        // It is judged by the wall clock alone, which all hosts share.
        let is_valid = |rig: &Rig| permit.is_valid(Moment(0), GENESIS + rig.cluster.world.now());
        assert!(is_valid(&rig));

        hosts.iter().for_each(|&host| rig.cluster.world.pause(host));
        let app = rig.cluster.map().apps.keys().next().unwrap().clone();
        rig.cluster.edit(Edit::PauseJobs { app, paused: true });
        while !rig.cluster.is_operator_idle() {
            rig.offer(&[], MILLISECOND);
        }
        assert!(!is_valid(&rig));
        hosts.iter().for_each(|&host| rig.cluster.world.resume(host));
        rig.offer(&[], 3 * SECOND);
        assert!(!is_valid(&rig));
    });
}
