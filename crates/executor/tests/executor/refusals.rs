//! What an executor refuses for want of room is retryable, and never an outcome.

use std::time::Duration;

use hence_executor::Executor;
use runtime::Limits;
use wire::Machine;
use wire::flow::Resource;
use wire::message::invoke::{Invoke, Refusal};

use crate::rig::{Outbox, connect_cache, request, start};

const APP: &str = "import { query } from 'hence';
    export const spin = query(() => { for (;;); });
    export const quick = query(() => 1);
    export const hoard = query(async (ctx) => {
      const held = new Uint8Array(6 << 20);
      await ctx.call(spin, {}, { affinity: 'a' });
      return held.length;
    });";

/// Sends that many requests, and returns what each of those that were answered was refused for.
fn flood(executor: &mut Executor, function: &str, count: u64, io: &mut Outbox) -> Vec<Resource> {
    for id in 0..count {
        request(executor, id, function, io);
    }
    connect_cache(executor, io);
    for _ in 0..50 {
        executor.poll(io);
        io.now = io.now + Duration::from_millis(1);
    }
    let refusals = io.sent.drain(..).filter_map(|(_, message)| match message {
        Invoke::Reply { reply: Err(Refusal::Overloaded(cause)), .. } => Some(cause.resource),
        Invoke::Reply { reply, .. } => panic!("it answered {reply:?}"),
        _ => None,
    });
    refusals.collect()
}

#[test]
fn requests_that_pass_the_bound_on_memory_only_together_are_refused() {
    let io = &mut Outbox::default();
    // The bound is then 64 MiB, which ten of them fit in.
    let mut executor = start(APP, Limits { memory_bytes: 8 << 20, ..Limits::default() }, io);
    assert_eq!(flood(&mut executor, "hoard", 12, io), [Resource::Memory; 2]);
}

#[test]
fn the_slow_lane_takes_a_few_calls_of_a_function_and_refuses_the_rest() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { slice: Some(Duration::from_millis(2)), ..Limits::default() }, io);
    assert_eq!(flood(&mut executor, "spin", 12, io), [Resource::SlowLane; 8]);
}

#[test]
fn requests_that_would_wait_long_for_the_thread_go_back_to_their_gateways() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits::default(), io);
    io.step = Duration::from_micros(200);
    let mut refusals_among = |ids: std::ops::Range<u64>| {
        ids.for_each(|id| request(&mut executor, id, "quick", io));
        connect_cache(&mut executor, io);
        (0..2000).for_each(|_| _ = executor.poll(io));
        let is_refusal = |(_, message): &(_, Invoke)| match message {
            Invoke::Reply { reply: Err(Refusal::Overloaded(cause)), .. } => cause.resource == Resource::Cpu,
            _ => false,
        };
        io.sent.drain(..).filter(is_refusal).count()
    };
    assert_eq!(refusals_among(0..50), 0);
    assert!(refusals_among(50..1050) > 300);
}
