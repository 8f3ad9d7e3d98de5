//! How soon other executors answer, and whether they are there, decides no outcome.

use std::time::Duration;

use hence_runtime::Limits;
use hence_wire::message::invoke::{Invoke, Outcome, Refusal, Returned};
use hence_wire::{Machine, Peer};

use crate::rig::{CALLER, Outbox, address, call, connect_cache, start, start_among};

const APP: &str = "import { query } from 'hence';
    const times = (count, begin) => Promise.all(Array.from({ length: count }, begin)).then((all) => all.length);
    export const quick = query(() => 1);
    export const long = query(() => { for (let n = 0; n < 3e6; n++); });
    export const busy = query(async (ctx) => { for (let n = 0; n < 500; n++) await ctx.call(quick) });
    export const middle = query((ctx) => ctx.call(quick, {}, { affinity: 'a' }));
    const hold = async (megabytes, wait) => {
      const held = new Uint8Array(megabytes << 20);
      await wait();
      return held.length;
    };
    const paced = (count, begin) => query(async (ctx) => {
      const all = [];
      for (let n = 0; n < count; n++) {
        all.push(begin(ctx));
        for (let pause = 0; pause < 4; pause++) await ctx.call(quick);
      }
      return (await Promise.all(all)).length;
    });
    export const direct = paced(20, (ctx) => hold(1, () => ctx.call(quick, {}, { affinity: 'a' })));
    export const indirect = paced(20, (ctx) => hold(1, () => ctx.call(middle)));
    export const holder = query((ctx) => hold(6, () => ctx.call(quick, {}, { affinity: 'a' })));
    export const siblings = paced(20, (ctx) => ctx.call(holder));
    export const greedy = query((ctx) => times(20, () => hold(1, () => ctx.call(quick, {}, { affinity: 'a' }))));
    export const greedyLater = query(async (ctx) => {
      ctx.call(quick, {}, { affinity: 'a' });
      await ctx.call(quick);
      return hold(20, () => {});
    });
    export const busyHolder = query((ctx) => hold(6, () => ctx.call(busy)));
    export const spread = query((ctx) => times(20, (_, n) => ctx.call(busyHolder, {}, { affinity: `${n}` })));
    export const patientHolder = query((ctx) => hold(6, () => ctx.call(busy, {}, { affinity: 'a' })));
    export const greedySiblings = query((ctx) => times(20, () => ctx.call(patientHolder)));
    export const afterLong = query(async (ctx) => {
      hold(5, () => ctx.call(long));
      await ctx.call(busy);
      return hold(5, () => {});
    });";

fn limits() -> Limits {
    Limits { memory_bytes: 8 << 20, cpu: Duration::from_secs(60), ..Limits::default() }
}

fn outcome(returned: Result<Returned, Refusal>) -> String {
    match returned.map(|it| it.outcome) {
        Ok(Outcome::Returned(json)) => json.to_string(),
        other => format!("{other:?}"),
    }
}

/// The other executors answer pings. They turn each call away with `refusal`, or else never finish it.
fn among_others(function: &str, refusal: Option<Refusal>) -> String {
    let io = &mut Outbox::default();
    let mut executor = start(APP, limits(), io);
    call(&mut executor, 1, function, io);
    connect_cache(&mut executor, io);
    loop {
        for (to, message) in std::mem::take(&mut io.sent) {
            match (message, refusal) {
                (Invoke::Return { returned, .. }, _) => return outcome(returned),
                (Invoke::Ping, _) => executor.receive(to, Invoke::Pong.into(), io),
                (Invoke::Call(call), Some(refusal)) => {
                    executor.receive(to, Invoke::Return { id: call.id, returned: Err(refusal) }.into(), io)
                }
                _ => {}
            }
        }
        io.now = io.now + Duration::from_millis(1);
        executor.poll(io);
    }
}

#[test]
fn what_fits_when_callees_are_quick_fits_when_they_are_slow() {
    for function in ["direct", "indirect", "siblings"] {
        assert_eq!(among_others(function, None), "20", "{function}");
    }
}

#[test]
fn what_is_too_much_wherever_callees_run_still_fails() {
    for (function, limit) in [("greedy", "8 MiB"), ("greedyLater", "8 MiB"), ("greedySiblings", "64 MiB")] {
        let answer = among_others(function, None);
        assert!(answer.starts_with("Ok(Threw") && answer.contains(limit), "{function}: {answer}");
    }
}

#[test]
fn callees_that_no_other_executor_takes_do_not_fail_their_request() {
    let answer = among_others("spread", Some(Refusal::Unavailable));
    assert!(answer.starts_with("Err(Overloaded") && answer.contains("Memory"), "{answer}");
}

#[test]
fn what_fits_when_the_slow_lane_is_free_fits_when_it_is_busy() {
    let (io, lane_io) = (&mut Outbox::default(), &mut Outbox::default());
    let mut executor = start(APP, Limits { slice: Some(Duration::from_millis(5)), ..limits() }, io);
    let mut lane = start_among(9, 3..9, APP, limits(), Box::new(|_, _, _| {}), lane_io);
    call(&mut executor, 1, "afterLong", io);
    connect_cache(&mut executor, io);
    loop {
        for (_, message) in std::mem::take(&mut io.sent) {
            match message {
                Invoke::Return { returned, .. } => {
                    return assert_eq!(outcome(returned), (5 << 20).to_string());
                }
                // The long callee waits behind other requests' calls.
                Invoke::Call(call) if call.function != "long" => {
                    lane.receive(CALLER, Invoke::Call(call).into(), lane_io);
                    connect_cache(&mut lane, lane_io);
                }
                _ => {}
            }
        }
        lane.poll(lane_io);
        for (_, message) in lane_io.sent.drain(..) {
            executor.receive(Peer::At(address(9)), message.into(), io);
        }
        io.now = io.now + Duration::from_millis(1);
        executor.poll(io);
    }
}
