//! Queries that wait for a slow memo. The tests stand in for the slow lane.

use std::collections::VecDeque;
use std::time::Duration;

use hence_causal::{Time, View};
use hence_runtime::Limits;
use hence_wire::flow::{Resource, Wait};
use hence_wire::{Machine, Peer};

use hence_wire::message::invoke::{Answer, Invoke, Refusal, Returned, Stats};

use crate::callees::wrote;
use crate::rig::{FRONTIER, Outbox, address, connect_cache, request, start};

const APP: &str = "import { memo, query } from 'hence';
    const ranking = memo(() => { for (;;); });
    export const front = query((ctx) => ranking.get(ctx, 'today'));
    export const plain = query(() => { for (;;); });";
const RUN: Duration = Duration::from_millis(200);

/// Forty calls come at once. Returns their replies, if the slow lane takes this much CPU for the call at each place.
fn replies(function: &str, cpu: impl Fn(usize) -> Duration) -> Vec<Result<Answer, Refusal>> {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { slice: Some(Duration::from_millis(5)), ..Limits::default() }, io);
    (0..40).for_each(|id| request(&mut executor, id, function, io));
    connect_cache(&mut executor, io);
    let (mut replies, mut lane, mut places) = (Vec::new(), VecDeque::new(), 0..);
    for _ in 0..100 {
        executor.poll(io);
        for (_, message) in std::mem::take(&mut io.sent) {
            match message {
                Invoke::Call(call) => lane.push_back(call),
                Invoke::Reply { reply, .. } => replies.push(reply),
                _ => {}
            }
        }
        assert!(lane.len() <= 4 && lane.iter().all(|call| call.scope.view == View::at(FRONTIER)));
        if let Some(call) = lane.pop_front() {
            let wait = Some(Wait { node: address(9), resource: Resource::Cpu, time: RUN });
            let stats = Stats { cpu: cpu(places.next().unwrap()), wait, ..Stats::default() };
            let returned = Ok(Returned { stats, writes: Vec::new(), ..wrote(0) });
            executor.receive(Peer::At(address(9)), Invoke::Return { id: call.id, returned }.into(), io);
        }
    }
    assert_eq!(replies.len(), 40);
    replies
}

#[test]
fn all_are_answered_and_report_no_queue_if_one_run_serves_them() {
    let replies = replies("front", |place| if place == 0 { RUN } else { Duration::ZERO });
    let answers = Vec::from_iter(replies.into_iter().map(Result::unwrap));
    assert!(answers[1..].iter().all(|it| it.stats.wait.is_none_or(|wait| wait.time < RUN)));
    assert!(answers.iter().all(|it| it.now >= it.token.ceiling() && it.now > Time::ZERO));
}

#[test]
fn calls_that_share_nothing_go_back_to_their_gateway() {
    let answered = |function| replies(function, |_| RUN).iter().flatten().count();
    assert_eq!([answered("front"), answered("plain")], [9, 4]);
}
