//! What may pass from a callee to its caller.

use std::time::Duration;

use hence_runtime::Limits;
use hence_wire::Machine;
use hence_wire::message::invoke::{Invoke, Outcome, Request};

use crate::rig::{CALLER, FRONTIER, Outbox, call, connect_cache, query, request, start};

#[test]
fn only_a_client_is_given_an_error_without_its_message() {
    let app = "import { query } from 'hence';
        export const inner = query(() => Error('why')), outer = query((ctx) => ctx.call(inner, {}));";
    let io = &mut Outbox::default();
    let mut executor = start(app, Limits::default(), io);
    request(&mut executor, 0, "inner", io);
    request(&mut executor, 1, "outer", io);
    call(&mut executor, 2, "inner", io);
    connect_cache(&mut executor, io);
    (0..10).for_each(|_| _ = executor.poll(io));
    let mut messages = Vec::from_iter(io.sent.drain(..).filter_map(|(_, message)| {
        let (id, outcome) = match message {
            Invoke::Reply { id, reply, .. } => (id, reply.expect("none is refused").outcome),
            Invoke::Return { id, returned } => (id, returned.expect("none is refused").outcome),
            _ => return None,
        };
        Some((id, matches!(outcome, Outcome::Returned(json) if json.contains("why"))))
    }));
    messages.sort_unstable();
    assert_eq!(messages, [(0, false), (1, true), (2, true)]);
}

#[test]
fn a_client_is_given_the_same_by_the_slow_lane() {
    let app = |spins| {
        format!(
            "import {{ query }} from 'hence'; export const main = query(() => {{ while ({spins}); return Error('why') }});"
        )
    };
    let io = &mut Outbox::default();
    let sliced =
        Limits { slice: Some(Duration::from_millis(20)), cpu: Duration::from_secs(60), ..Limits::default() };
    let mut executor = start(&app(true), sliced, io);
    request(&mut executor, 0, "main", io);
    connect_cache(&mut executor, io);
    let (_, moved) = io.sent.pop().expect("it goes to the slow lane");

    let mut lane = start(&app(false), Limits::default(), io);
    lane.receive(CALLER, moved.into(), io);
    connect_cache(&mut lane, io);
    let Some((_, Invoke::Return { returned, .. })) = io.sent.pop() else { panic!("it did not return") };
    assert_eq!(returned.unwrap().outcome, Outcome::Returned("{}".into()));
}

#[test]
fn a_requests_time_is_no_earlier_than_its_sessions() {
    let (io, session_time) = (&mut Outbox::default(), FRONTIER + Duration::from_secs(5));
    let app = "import { query } from 'hence'; export const now = query((ctx) => ctx.now());";
    let mut executor = start(app, Default::default(), io);
    let request = Request { session_time, ..query(1, "now") };
    executor.receive(CALLER, Invoke::Request(request).into(), io);
    connect_cache(&mut executor, io);
    let [(_, Invoke::Reply { reply: Ok(answer), .. })] = &io.sent[..] else { panic!("{:?}", io.sent) };
    assert_eq!(answer.outcome, Outcome::Returned(session_time.as_millis().to_string().as_str().into()));
    assert_eq!(answer.now, session_time);
}
