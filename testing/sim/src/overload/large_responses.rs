//! Large responses to many sends at once, on executors that are short of CPU.

use std::sync::mpsc::channel;
use std::time::Duration;

use hence_gateway::Delivery;
use hence_jobs::outgoing::Incoming;
use hence_wire::message::invoke::Bundle;
use hence_wire::{Message, codec};

use super::on_a_large_stack;
use super::rig::{MACHINES, MESSAGE_COST, NEAR, Rig, SECOND};

const APP: &str = "import { mutation } from 'hence';
    export const answered = mutation(() => {});
    export const send = mutation((ctx, { user: count }) => {
        for (let n = 0; n < count; n++) ctx.send({ url: `http://outside/${n}`, headers: { 'Idempotency-Key': `${n}` } }, answered, {});
    });";
const BODY_BYTES: usize = 1 << 20;
/// About what a step with such a body takes an executor, if a whole cluster shares two busy cores.
const STEP_COST: Duration = Duration::from_millis(300);

/// How many of so many sends reach their receiver again, though it answers each at once.
fn repeats(sends: usize) -> usize {
    let mut rig = Rig::cold(NEAR);
    rig.cluster.install(Bundle::of(APP));
    let (note, requests) = channel();
    rig.cluster.answer_sends_with(move |Delivery { request, reply }| {
        note.send(request.uri().to_string()).unwrap();
        reply.send(Ok(Incoming { status: 200, body: "x".repeat(BODY_BYTES), ..Incoming::default() }));
    });
    rig.cluster.world.set_cost(|message| match message {
        Message::Invoke(_) if codec::size(message) > BODY_BYTES => STEP_COST,
        _ => MESSAGE_COST,
    });
    rig.cluster.scale_to(MACHINES as u32);
    rig.offer(&[], 3 * SECOND);
    rig.arrive("send", sends as u64);
    let minutes = (0..20).map(|_| {
        rig.offer(&[], 60 * SECOND);
        Vec::from_iter(requests.try_iter())
    });
    let mut urls = Vec::from_iter(minutes.take_while(|urls| !urls.is_empty()).flatten());
    let received = urls.len();
    urls.sort();
    urls.dedup();
    assert_eq!(urls.len(), sends, "not all have left");
    println!("{received} requests for {sends} sends, by {:?}", rig.cluster.world.now());
    received - sends
}

#[test]
fn no_send_is_repeated_if_many_large_responses_come_at_once() {
    let mut counts = None;
    on_a_large_stack(|| counts = Some([30, 300].map(repeats)));
    let [of_few, of_many] = counts.unwrap();
    assert_eq!(of_few, 0);
    assert!(of_many == 0, "{of_many} were sent again");
}
