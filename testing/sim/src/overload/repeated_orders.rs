//! An order to send a request, which its dispatcher gives again as a gateway has been silent.

use std::sync::mpsc::channel;

use hence_gateway::Delivery;
use hence_jobs::outgoing::Incoming;
use hence_simnet::Fate;
use hence_wire::map::Role;
use hence_wire::message::dispatch::Dispatch;
use hence_wire::message::invoke::Bundle;
use hence_wire::{Message, Peer};

use super::on_a_large_stack;
use super::rig::{NEAR, Rig, SECOND};

const APP: &str = "import { mutation } from 'hence';
    export const send = mutation((ctx) => ctx.send({ url: 'http://outside/' }));";

#[test]
fn only_one_of_the_gateways_that_are_given_an_order_sends_its_request() {
    on_a_large_stack(|| {
        let mut rig = Rig::cold(NEAR);
        rig.cluster.install(Bundle::of(APP));
        let ((note_request, requests), (note_order, orders)) = (channel(), channel());
        rig.cluster.answer_sends_with(move |Delivery { reply, .. }| {
            note_request.send(()).unwrap();
            reply.send(Ok(Incoming { status: 200, ..Incoming::default() }));
        });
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
