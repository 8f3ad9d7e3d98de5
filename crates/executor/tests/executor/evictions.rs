//! Calls that were waiting beside one that was cut off begin again, and still come to an end.

use std::time::Duration;

use hence_runtime::Limits;
use hence_wire::Machine;
use hence_wire::message::invoke::{Invoke, Outcome};

use crate::rig::{Outbox, connect_cache, request, start};

/// Each caller shares an engine with the callee at first.
#[test]
fn callers_get_past_a_callee_that_is_cut_off_every_time() {
    let app = "import { query } from 'hence';
        let isBusy = false;
        export const breaks = query(() => { isBusy = true; for (const all = []; ; ) all.push(new Uint8Array(1 << 20)) });
        export const down = query(async (ctx, { depth = 0 }) =>
          depth < 8 ? ctx.call(down, { depth: depth + 1 }) : ctx.call(breaks, {}).catch(() => isBusy));";
    let io = &mut Outbox::default();
    let mut executor = start(app, Limits { memory_bytes: 8 << 20, ..Limits::default() }, io);
    (0..3).for_each(|id| request(&mut executor, id, "down", io));
    connect_cache(&mut executor, io);
    for _ in 0..50 {
        executor.poll(io);
        io.now = io.now + Duration::from_millis(1);
    }
    let outcomes = io.sent.drain(..).filter_map(|(_, message)| match message {
        Invoke::Reply { reply, .. } => Some(reply.expect("none is refused").outcome),
        _ => None,
    });
    assert_eq!(Vec::from_iter(outcomes), vec![Outcome::Returned("false".into()); 3]);
}
