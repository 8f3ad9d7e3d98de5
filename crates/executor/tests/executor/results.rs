//! What may pass from a callee to its caller.

use runtime::Limits;
use wire::Machine;
use wire::message::invoke::{Invoke, Outcome};

use crate::rig::{Outbox, call, connect_cache, request, start};

#[test]
fn only_a_client_is_given_an_empty_object_for_a_set() {
    let app = "import { query } from 'hence';
        export const inner = query(() => new Set([1])), outer = query((ctx) => ctx.call(inner, {}));";
    let io = &mut Outbox::default();
    let mut executor = start(app, Limits::default(), io);
    request(&mut executor, 0, "inner", io);
    request(&mut executor, 1, "outer", io);
    call(&mut executor, 2, "inner", io);
    connect_cache(&mut executor, io);
    (0..10).for_each(|_| _ = executor.poll(io));
    let mut refusals = Vec::from_iter(io.sent.drain(..).filter_map(|(_, message)| {
        let (id, outcome) = match message {
            Invoke::Reply { id, reply, .. } => (id, reply.expect("none is refused").outcome),
            Invoke::Return { id, returned } => (id, returned.expect("none is refused").outcome),
            _ => return None,
        };
        Some((id, matches!(outcome, Outcome::Threw(error) if error.contains("cannot hold a Set"))))
    }));
    refusals.sort_unstable();
    assert_eq!(refusals, [(0, false), (1, true), (2, true)]);
}
