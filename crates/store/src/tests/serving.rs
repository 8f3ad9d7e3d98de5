//! How one store shares its thread and its workers between functions, and between reads and records.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Reached, Stamp, Time, View};
use hence_follow::Identity;
use hence_lattice::{Key, Kind, Op, Origin, Place, Record, Selector, Span, Value, Write};
use hence_wire::flow::Flow;
use hence_wire::map::{Epoch, Member, Node, Role};
use hence_wire::message::control::{Control, Pulse};
use hence_wire::message::publish::Publish;
use hence_wire::message::read::{Fill, Query, Read, Unable, Want};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Settings};

use super::model::family;
use crate::engine::Disk;
use crate::{MemoryDisk, Store};

const MILLISECOND: Duration = Duration::from_millis(1);
const PEER: Peer = Peer::Caller(0);

type Results = Vec<Result<Fill, Unable>>;

#[derive(Default)]
pub struct Outbox {
    now: Rc<Cell<Moment>>,
    /// How far the clock moves each time that it is read.
    step: Duration,
    stream: u64,
    /// The id and the results of each read that has been answered, in that order.
    answers: Vec<(u64, Results)>,
    /// What came with the last of those.
    reached: Reached,
}

impl Io for Outbox {
    fn now(&self) -> Moment {
        self.now.replace(self.now.get() + self.step)
    }
    fn wall(&self) -> Time {
        Time::ZERO
    }
    /// Each of the workers' jobs then takes half a millisecond.
    fn random(&mut self) -> u64 {
        499
    }
    fn send(&mut self, _: Peer, message: Message) {
        match message {
            Message::Publish(Publish::Follow { stream, .. }) => self.stream = stream,
            Message::Read(Read::Got { id, results, reached, .. }) => {
                self.answers.push((id, results));
                self.reached = reached;
            }
            _ => {}
        }
    }
    fn flush(&mut self) {}
    fn backlog(&self, _: Peer) -> usize {
        0
    }
    fn close(&mut self, _: Peer) {}
    fn halt(&mut self, reason: String) {
        panic!("{reason}")
    }
}

/// A store that has every key. The test is its controller, its ledger and its relay.
struct Rig {
    store: Store,
    disk: MemoryDisk,
    io: Outbox,
    closed: Time,
    asked: u64,
}

impl Rig {
    /// The store's thread takes `key_cost` for each key that it reads.
    fn new(key_cost: Duration) -> Rig {
        Rig::on(MemoryDisk::default(), key_cost)
    }

    fn on(disk: MemoryDisk, key_cost: Duration) -> Rig {
        let at = Address::from(([127, 0, 0, 1], 1));
        let roles = [(Role::Ledger, at), (Role::Controller, at), (Role::Store, at)].into();
        let (name, zone, dir) = Default::default();
        let node = Node { name, zone, dir, roles, ..Node::default() };
        let mut map = hence_control::found([0; 32], Settings::default(), 1, vec![node]);
        map.ledgers[0] =
            Epoch { number: 1, members: vec![Member { node: 1, disk: 0, run: 0 }], ..Epoch::default() };
        map.ranges.push(hence_wire::map::Range::new(Span::ALL, vec![1]));
        let mut io = Outbox::default();
        let (identity, now) = (
            Identity { node: 1, tenure: 0, guest: None, joins_again: false, pid: 0, controllers: vec![at] },
            io.now.clone(),
        );
        let mut store =
            Store::simulated(identity, disk.clone()).charging(move |_| now.update(|now| now + key_cost));
        store.receive(PEER, Control::Map(Arc::new(map)).into(), &mut io);
        store.poll(&mut io);
        Rig { store, disk, io, closed: Time::ZERO, asked: 0 }
    }

    /// Lets a little time pass, and gives the store a turn. Returns whether it wants another at once.
    fn turn(&mut self) -> bool {
        self.io.now.update(|now| now + MILLISECOND / 2);
        self.store.poll(&mut self.io) <= self.io.now.get()
    }

    /// Publishes a record for each write, and closes a second more than they need.
    fn publish(&mut self, writes: impl IntoIterator<Item = Write>) {
        let after = self.closed;
        let record = |write| {
            self.closed = self.closed + MILLISECOND;
            let origin = Origin::new(Stamp::new(self.closed, 0), View::at(after));
            Arc::new(Record { origin, writes: vec![write] })
        };
        let records = Vec::from_iter(writes.into_iter().map(record)).into();
        let saved = self.closed;
        self.closed = self.closed + Duration::from_secs(1);
        let message = Publish::Records {
            ledger: 0,
            stream: self.io.stream,
            after,
            through: self.closed,
            saved,
            records,
        };
        self.store.receive(PEER, message.into(), &mut self.io);
    }

    /// Has the records so far folded into rows. One read of those in sixteen needs a worker.
    fn fold(&mut self) {
        let written = self.disk.counts().manifest_bytes_written;
        self.io.now.update(|now| now + Settings::default().history * 2 / 3);
        (0..3).for_each(|_| _ = self.turn());
        assert!(self.disk.counts().manifest_bytes_written > written);
    }

    /// Sends a read of some registers, and returns its id.
    fn ask(&mut self, function: &str, snapshot: Time, ids: Range<usize>) -> u64 {
        let key = |id: usize| Key { family: family(Kind::Register), id: id.to_string().into() };
        let wants = ids.map(|id| Want { key: key(id), selector: Selector::Whole }).collect();
        let query = Query { flow: Flow::of("app", function), snapshot, wants, is_urgent: false };
        self.asked += 1;
        // The deadline outlasts the leap of the clock that brings a fold on.
        let get = Read::Get { id: self.asked, query, time_left: Settings::default().history };
        self.store.receive(PEER, get.into(), &mut self.io);
        self.asked
    }

    /// Sends that many reads for the function `flood`, and gives the store a turn.
    fn flood(&mut self, count: usize, ids: Range<usize>) {
        (0..count).for_each(|_| _ = self.ask("flood", self.closed, ids.clone()));
        self.turn();
    }

    /// Waits for the answer to a read.
    fn answer(&mut self, id: u64) -> Results {
        for _ in 0..10_000 {
            self.turn();
            if let Some(place) = self.io.answers.iter().position(|(other, _)| *other == id) {
                return self.io.answers.remove(place).1;
            }
        }
        panic!("read {id} is never answered")
    }

    fn refusals(&self) -> usize {
        let is_refusal = |result: &_| matches!(result, Err(Unable::Overloaded(_)));
        self.io.answers.iter().filter(|(_, results)| results.iter().any(is_refusal)).count()
    }
}

fn assign(ids: Range<usize>, text: &str) -> Write {
    let op = Op::Assign(Some(format!("\"{text}\"").as_str().into()));
    Write { family: family(Kind::Register), op, ids: ids.map(|id| id.to_string().into()).collect() }
}

fn holds(result: &Result<Fill, Unable>, text: &str) -> bool {
    let expected = format!("\"{text}\"");
    matches!(result, Ok(Fill { value: Value::Register(Some(json)), .. }) if **json == *expected)
}

/// A store whose first thousand registers say `old`, in its rows.
fn with_rows(key_cost: Duration) -> Rig {
    let mut rig = Rig::new(key_cost);
    rig.publish([assign(0..1000, "old")]);
    rig.fold();
    rig
}

#[test]
fn a_store_that_has_restarted_says_what_the_ledgers_had_saved_before_it_hears_from_them() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.publish([assign(0..1, "a")]);
    rig.turn();
    rig.fold();
    let disk = rig.disk.clone();
    drop(rig);
    let base = crate::engine::Engine::open(&disk, 0).unwrap().version().checkpoint.as_ref().unwrap().base;
    let mut rig = Rig::on(disk, Duration::ZERO);
    let id = rig.ask("read", base, 0..1);
    assert!(holds(&rig.answer(id)[0], "a"));
    assert_eq!(rig.io.reached.saved[0], Time::from_millis(1));
}

#[test]
fn reads_do_not_wait_for_a_backlog_of_records() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.publish([assign(0..1, "old")]);
    rig.turn();
    let snapshot = rig.closed;
    rig.io.step = MILLISECOND / 100;
    rig.publish((0..5000).map(|_| assign(1..2, "new")));
    let read = rig.ask("page", snapshot, 0..1);
    assert!(rig.turn(), "it must not sleep while it is behind");
    let (id, results) = &rig.io.answers[0];
    assert!(*id == read && holds(&results[0], "old"));
    // A fill of a key that has not changed lasts until the store's frontier.
    assert!(results[0].as_ref().is_ok_and(|fill| fill.through.since(snapshot) < 200 * MILLISECOND));
}

#[test]
fn a_flood_of_reads_leaves_half_the_thread_for_catching_up() {
    let time_to_catch_up = |flood| {
        let mut rig = Rig::new(MILLISECOND / 10);
        rig.publish([]);
        rig.flood(flood, 0..10);
        rig.io.step = MILLISECOND / 100;
        rig.publish((0..2000).map(|id| assign(id..id + 1, "new")));
        let (began, read) = (rig.io.now.get(), rig.ask("page", rig.closed - Duration::from_secs(2), 0..1));
        assert!(holds(&rig.answer(read)[0], "new"));
        rig.io.now.get().since(began)
    };
    assert!(time_to_catch_up(1000) < time_to_catch_up(0) * 5 / 2);
}

#[test]
fn a_read_waits_for_the_thread_behind_neither_many_reads_nor_a_long_one() {
    for (count, keys) in [(100, 10), (1, 1000)] {
        let mut rig = Rig::new(MILLISECOND / 10);
        rig.publish([assign(0..1000, "old")]);
        let began = rig.io.now.get();
        rig.flood(count, 0..keys);
        let read = rig.ask("page", rig.closed, 0..1);
        assert!(holds(&rig.answer(read)[0], "old"));
        assert!(rig.io.now.get().since(began) < 10 * MILLISECOND);
    }
}

#[test]
fn a_read_does_not_wait_for_the_workers_behind_another_functions_flood() {
    let mut rig = with_rows(Duration::ZERO);
    rig.flood(200, 0..200);
    let read = rig.ask("page", rig.closed, 0..200);
    rig.turn();
    assert!(rig.io.answers.iter().all(|(id, _)| *id != read), "it must need a worker");
    let results = rig.answer(read);
    assert!(results.iter().all(|result| holds(result, "old")));
    assert!(rig.io.answers.len() < 100, "most of the flood must still be waiting");
}

#[test]
fn a_full_queue_refuses_the_function_that_fills_it() {
    // The thread is the bottleneck in the first case, and the workers in the second.
    for (key_cost, keys) in [(MILLISECOND, 1), (Duration::ZERO, 40)] {
        let mut rig = with_rows(key_cost);
        (0..6).for_each(|_| rig.flood(1000, 0..keys));
        assert!((1000..2000).contains(&rig.refusals()), "{}", rig.refusals());
        let read = rig.ask("page", rig.closed, 0..keys);
        assert!(rig.answer(read).iter().all(|result| holds(result, "old")));
    }
}

#[test]
fn large_reads_are_refused_once_many_wait_and_small_ones_are_not() {
    let mut rig = with_rows(Duration::ZERO);
    rig.publish([assign(1000..1001, &"x".repeat(300 << 10))]);
    rig.flood(1000, 1000..1001);
    assert!((400..600).contains(&rig.refusals()), "{}", rig.refusals());
    let read = rig.ask("flood", rig.closed, 0..200);
    assert!(rig.answer(read).iter().all(|result| holds(result, "old")));
}

#[test]
fn a_flood_of_wide_reads_of_busy_keys_takes_a_bounded_part_of_the_memory_and_delays_no_other_large_read() {
    let mut rig = with_rows(Duration::ZERO);
    rig.publish([assign(0..1, &"x".repeat(300 << 10))]);
    rig.publish((0..30).map(|_| assign(1..3000, "new")));
    rig.turn();
    let heap = allocation_counter::measure(|| (0..40).for_each(|_| rig.flood(10, 0..3000)));
    let answers = rig.io.answers.iter().map(|(_, results)| size_of_val(&results[..]) as u64).sum::<u64>();
    assert!(heap.bytes_max - answers < (1 << 30) / 8, "{} bytes", heap.bytes_max - answers);
    assert!(rig.refusals() > 100);

    rig.io.answers.clear();
    let read = rig.ask("page", rig.closed, 0..2);
    assert!(holds(&rig.answer(read)[1], "new"));
    assert!(rig.io.answers.len() < 10, "it waited for {} others", rig.io.answers.len());
}

#[test]
fn large_reads_that_are_cancelled_or_too_late_are_not_read() {
    let mut rig = with_rows(Duration::ZERO);
    rig.publish([assign(0..1, &"x".repeat(300 << 10))]);
    rig.flood(100, 0..1);
    (1..50).for_each(|id| rig.store.receive(PEER, Read::Cancel(id).into(), &mut rig.io));
    rig.io.now.update(|now| now + Settings::default().history);
    rig.answer(100);
    assert!(rig.io.answers.len() < 60);
    assert!(rig.io.answers.iter().filter(|(_, results)| results[0].is_ok()).count() < 5);
}

#[test]
fn a_function_that_has_used_up_the_ration_keeps_no_other_from_a_large_value() {
    let mut rig = with_rows(Duration::ZERO);
    rig.publish([assign(0..1, &"x".repeat(3 << 20))]);
    rig.flood(30, 0..1);
    assert!(matches!(rig.answer(30)[0], Err(Unable::Deferred)));
    let read = rig.ask("page", rig.closed, 0..1);
    assert!(rig.answer(read)[0].is_ok());
}

/// Reads a thousand keys, and has `meanwhile` happen after a tenth of them. Returns the keys that were
/// refused, having checked the others. Half of the values are in rows, and half in records.
fn interrupted_read(meanwhile: impl FnOnce(&mut Rig)) -> Vec<usize> {
    let mut rig = with_rows(MILLISECOND / 10);
    rig.publish((0..500).map(|half| assign(2 * half..2 * half + 1, "new")));
    let read = rig.ask("page", rig.closed, 0..1000);
    (0..10).for_each(|_| assert!(rig.turn()));
    meanwhile(&mut rig);
    assert!(rig.io.answers.is_empty());
    let results = rig.answer(read);
    let is_refused = |&id: &usize| matches!(results[id], Err(Unable::NotHere | Unable::Expired));
    for id in (0..1000).filter(|id| !is_refused(id)) {
        assert!(holds(&results[id], ["new", "old"][id % 2]), "{id}: {:?}", results[id]);
    }
    (0..1000).filter(is_refused).collect()
}

#[test]
fn a_long_read_keeps_its_snapshot_when_a_fold_commits_between_its_time_slices() {
    // The fold ends before the snapshot in the first case, and after it in the second.
    for later in [None, Some(assign(0..1000, "later"))] {
        let refused = interrupted_read(|rig| {
            later.into_iter().for_each(|write| rig.publish([write]));
            rig.fold();
        });
        assert!(refused.is_empty(), "{refused:?}");
    }
}

#[test]
fn a_long_read_refuses_what_is_deleted_between_its_time_slices() {
    let span = Span { last: Place(u64::MAX / 2), ..Span::ALL };
    let is_given_up = |id: &usize| span.contains(Place::of(&id.to_string()));
    let refused = interrupted_read(|rig| {
        rig.publish([Write { op: Op::DeleteSpans([span].into()), ..assign(0..0, "") }]);
    });
    assert!(refused.iter().all(is_given_up));
    assert!((120..1000).filter(is_given_up).all(|id| refused.contains(&id)));
    assert!(refused[0] < 100, "those that were left for a worker are refused too");

    let refused = interrupted_read(|rig| {
        rig.store.receive(PEER, Publish::Trimmed { ledger: 0, stream: rig.io.stream }.into(), &mut rig.io);
    });
    assert!((100..1000).all(|id| refused.contains(&id)));
}

#[test]
fn an_old_folder_stays_until_the_store_itself_is_synced_whatever_its_last_process_reported() {
    let mut rig = Rig::new(Duration::ZERO);
    rig.disk.set_aside().unwrap();
    let is_kept = |rig: &mut Rig| {
        (0..9).for_each(|_| _ = rig.turn());
        rig.disk.open().unwrap().0.has_set_aside()
    };
    rig.publish([assign(0..1, "replayed")]);
    let synced = rig.closed + Duration::from_secs(1);
    rig.store.receive(PEER, Control::Pulse(Pulse { synced, ..Pulse::default() }).into(), &mut rig.io);
    assert!(is_kept(&mut rig));
    (0..Settings::default().history.as_secs() + 3).for_each(|_| rig.publish([]));
    rig.fold();
    assert!(!is_kept(&mut rig));
}
