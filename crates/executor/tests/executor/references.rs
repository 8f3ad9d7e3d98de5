//! Fetching the records that a view names above its snapshot.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_executor::Executor;
use hence_lattice::{Origin, Record};
use hence_runtime::Limits;
use hence_wire::message::append::Append;
use hence_wire::message::invoke::Invoke;
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::{Machine, Peer};

use crate::rig::{Outbox, address, call_at, start_at};

const APP: &str = "import { query } from 'hence'; export const leaf = query(() => 1);";

/// An executor that has a call from a machine whose cache is seconds behind its own, and the call's two references.
fn called_from_behind(io: &mut Outbox) -> (Executor, [Stamp; 2]) {
    let frontier = Time::from_millis(5000);
    let mut executor = start_at(frontier, 2, 3..9, APP, Limits::default(), Box::new(|_, _, _| {}), io);
    let stamps = [1100, 1200].map(|millis| Stamp::new(Time::from_millis(millis), 0));
    let mut view = View::at(Time::from_millis(1000));
    stamps.iter().for_each(|&stamp| view.include(stamp));
    call_at(view, &mut executor, 1, "leaf", io);
    executor.poll(io);
    let directory =
        Directory { ledgers: vec![Vec::from_iter((20..23).map(address))], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    executor.poll(io);
    (executor, stamps)
}

fn wait(millis: u32, executor: &mut Executor, io: &mut Outbox) {
    for _ in 0..millis {
        io.now = io.now + Duration::from_millis(1);
        executor.poll(io);
    }
}

#[test]
fn a_call_from_behind_the_frontier_asks_a_slow_ledger_less_and_less_often() {
    let io = &mut Outbox::default();
    let (mut executor, [stamp, _]) = called_from_behind(io);
    wait(500, &mut executor, io);
    let fetches =
        io.appends.iter().filter(|it| matches!(it, Append::Fetch(asked) if *asked == stamp)).count();
    assert!((2..=12).contains(&fetches), "{fetches} fetches of one record");
}

#[test]
fn a_call_from_behind_the_frontier_keeps_one_record_while_it_waits_for_another() {
    let io = &mut Outbox::default();
    let (mut executor, stamps) = called_from_behind(io);
    for stamp in stamps {
        let record = Record { origin: Origin::new(stamp, View::default()), writes: Vec::new() };
        executor.receive(Peer::At(address(20)), Append::Fetched(stamp, Some(Arc::new(record))).into(), io);
        wait(20, &mut executor, io);
    }
    assert!(matches!(&io.sent[..], [(_, Invoke::Return { returned: Ok(_), .. })]), "{:?}", io.sent);
}
