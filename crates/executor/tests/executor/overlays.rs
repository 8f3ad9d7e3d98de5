//! What it costs to read keys that the session or the request has just written.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Family, Feed, Kind, Op, Origin, Record, Value, Write};
use hence_runtime::Limits;
use hence_wire::message::append::Append;
use hence_wire::message::invoke::{Invoke, Outcome};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::{Machine, Peer};

use crate::rig::{FRONTIER, Outbox, address, call_at, start_among};

const APP: &str = "import { feed, memo, mutation, query, register } from 'hence';
    const pages = register('pages'), staff = feed('staff');
    const first = memo(async (ctx) => { const [item] = await pages.get(ctx, 'a'); console.log(); return item });
    export const recall = mutation(async (ctx) => {
      const before = [await first.get(ctx), await first.get(ctx), await first.get(ctx)];
      pages.put(ctx, 'a', [0]);
      return [...before, await first.get(ctx)];
    });
    export const decode = mutation(async (ctx) => {
      const [one, other] = [await pages.get(ctx, 'a'), await pages.get(ctx, 'a')];
      pages.put(ctx, 'a', one.map(() => 0));
      return [one === other, one[0], (await pages.get(ctx, 'a'))[0]];
    });
    export const leaf = query(() => {});
    export const card = query(async (ctx) => (await staff.newest(ctx, 'a', 1), ctx.call(leaf)));
    export const hire = mutation(async (ctx) => {
      await staff.newest(ctx, 'a', 4000);
      staff.append(ctx, 'a', 1);
      return (await Promise.all(Array.from({ length: 300 }, () => ctx.call(card)))).length;
    });";

/// Calls a function in each of two sessions, which have just filled a page with 2s and with 3s. Stores have a feed of 4 MB.
/// Returns the results, and how many lines were logged.
fn call_twice(function: &str) -> ([String; 2], usize) {
    let (io, lines) = (&mut Outbox::default(), Rc::new(Cell::new(0)));
    let counted = lines.clone();
    let log = Box::new(move |_: &str, _: &str, _: &str| counted.update(|count| count + 1));
    let limits = Limits { memory_bytes: 16 << 20, cpu: Duration::from_secs(60), ..Limits::default() };
    let mut executor = start_among(2, 3..9, APP, limits, log, io);
    io.region.as_ref().unwrap().resize_memos(1 << 20);
    io.step = Duration::from_micros(500);
    let origin = |time| Origin::new(Stamp::new(Time(time), 0), View::default());
    let staff =
        Value::Feed(Box::new(Feed::new(4000, 4000, Default::default(), &vec!["1".repeat(1000); 4000])));
    let directory = Arc::new(Directory { ledgers: vec![vec![address(20)]], ..Directory::default() });
    let results = [2, 3].map(|time| {
        let op = Op::Assign(Some(format!("{:?}", [time; 1000]).as_str().into()));
        let write =
            Write { family: Family::new("app", "pages", Kind::Register), op, ids: ["a".into()].into() };
        let (record, mut view) =
            (Arc::new(Record { origin: origin(time), writes: vec![write] }), View::at(FRONTIER));
        view.include(record.stamp());
        call_at(view, &mut executor, time, function, io);
        executor.poll(io);
        executor.receive(Peer::At(address(1)), Miss::Ready(directory.clone()).into(), io);
        executor.poll(io);
        executor.receive(Peer::At(address(20)), Append::Fetched(record.stamp(), Some(record)).into(), io);
        loop {
            executor.poll(io);
            for (server, message) in std::mem::take(&mut io.misses) {
                let Miss::Read { id, query, .. } = message else { continue };
                let stored = |kind| Some(if kind == Kind::Feed { staff.clone() } else { Value::empty(kind) });
                let values = Ok(query.wants.iter().map(|want| stored(want.key.family.kind())).collect());
                executor.receive(server, Miss::Filled { id, values, timing: Default::default() }.into(), io);
            }
            for (_, message) in io.sent.drain(..) {
                let Invoke::Return { returned, .. } = message else { continue };
                return match returned.unwrap().outcome {
                    Outcome::Returned(json) => json.to_string(),
                    Outcome::Threw(why) => why,
                };
            }
        }
    });
    (results, lines.get())
}

#[test]
fn a_memo_of_a_sessions_last_write_runs_once_for_that_request_and_serves_no_other() {
    assert_eq!(call_twice("recall"), (["[2,2,2,0]", "[3,3,3,0]"].map(String::from), 4));
}

#[test]
fn a_sessions_last_write_is_decoded_once_for_that_request_and_serves_no_other() {
    assert_eq!(call_twice("decode").0, ["[true,2,0]", "[true,3,0]"]);
}

#[test]
fn callees_that_wait_do_not_each_hold_a_copy_of_a_feed_that_was_written() {
    assert_eq!(call_twice("hire").0, ["300", "300"]);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let megabytes = peak.split_whitespace().next().unwrap().parse::<usize>().unwrap() >> 10;
    assert!(megabytes < 500, "{megabytes} MB");
}
