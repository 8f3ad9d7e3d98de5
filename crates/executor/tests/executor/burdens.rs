//! Calls that run out of CPU time in folds that another attempt might be spared.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Elements, Family, Kind, Op, Origin, Record, Selector, Value, Write};
use hence_runtime::Limits;
use hence_wire::message::append::Append;
use hence_wire::message::invoke::{Invoke, Outcome, Refusal};
use hence_wire::message::miss::Miss;
use hence_wire::{Machine, Peer};

use crate::rig::{FRONTIER, Outbox, address, call_at, connect_cache, start};

const APP: &str = "import { mutation, query, set } from 'hence';
    const sets = set('sets');
    export const look = query((ctx) => sets.has(ctx, 'a', '0'));
    export const spread = query((ctx) => Promise.all(Array.from({ length: 900 }, () => ctx.call(look))));
    export const spin = query(async (ctx) => { await sets.has(ctx, 'a', '0'); for (;;); });
    export const count = mutation(async (ctx) => {
      for (let n = 0; n < 12_000; n++) sets.add(ctx, 'a', `${n}`);
      await sets.size(ctx, 'a');
      for (;;);
    });";

/// How a call ends whose session has just put so many members in place of the set's, if any. `stored` answers each miss.
fn end_of(
    function: &str,
    added: u32,
    cpu_millis: u64,
    stored: fn(&Selector) -> Value,
) -> Result<Outcome, Refusal> {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits { cpu: Duration::from_millis(cpu_millis), ..Limits::default() }, io);
    let write = |op| Write { family: Family::new("app", "sets", Kind::Set), op, ids: ["a".into()].into() };
    let adds = (0..added).map(|member| Op::Insert(member.to_string().into()));
    let writes = (added > 0).then_some(Op::Clear).into_iter().chain(adds).map(write).collect();
    let (stamp, mut view) = (Stamp::new(Time(2), 0), View::at(FRONTIER));
    view.include(stamp);
    let record = Record { origin: Origin::new(stamp, View::default()), writes };
    executor.receive(Peer::At(address(20)), Append::Fetched(stamp, Some(Arc::new(record))).into(), io);
    call_at(view, &mut executor, 1, function, io);
    connect_cache(&mut executor, io);
    loop {
        if let Some((_, Invoke::Return { returned, .. })) = io.sent.pop() {
            return returned.map(|it| it.outcome);
        }
        if let Some((server, Miss::Read { id, query, .. })) = io.misses.pop() {
            let values = Ok(query.wants.iter().map(|want| Some(stored(&want.selector))).collect());
            executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
        }
        executor.poll(io);
    }
}

fn whole(_: &Selector) -> Value {
    Value::Set(Arc::new(Elements::all([])))
}

#[test]
fn a_quick_call_is_not_failed_for_the_time_that_its_sessions_writes_take() {
    assert_eq!(end_of("look", 1, 20, whole), Ok(Outcome::Returned("true".into())));
    assert!(matches!(end_of("look", 1_000_000, 20, whole), Err(Refusal::TooManyMisses(_))));
    assert!(matches!(end_of("spin", 100, 20, whole), Ok(Outcome::Threw(_))));
}

#[test]
fn a_call_that_counts_after_many_adds_is_failed_only_if_it_had_the_whole_set() {
    assert!(matches!(end_of("count", 0, 500, whole), Ok(Outcome::Threw(_))));
    assert!(matches!(
        end_of("count", 0, 500, |part| whole(part).least(part)),
        Err(Refusal::TooManyMisses(_))
    ));
}

/// The bytes that a request allocates stand for its work.
#[test]
fn many_callees_under_a_sessions_large_write_cost_little_more_than_one() {
    let bytes_for = |function, answer: &str| {
        let heap = allocation_counter::measure(|| {
            assert_eq!(end_of(function, 100_000, 60_000, whole), Ok(Outcome::Returned(answer.into())));
        });
        heap.bytes_total
    };
    let (one, many) =
        (bytes_for("look", "true"), bytes_for("spread", &format!("[{}]", ["true"; 900].join(","))));
    assert!(many < 2 * one, "900 callees allocate {many} bytes, and one read {one}");
}
