//! What reads of a key with very many unfolded changes cost. The bytes that they allocate stand for their work.

use std::sync::Arc;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Count, Key, Kind, Op, Order, Origin, Record, Selector, Span, Value, Write};
use hence_wire::Moment;
use hence_wire::message::read::Want;

use super::model::family;
use super::rows::{fold_backlog, open, read_at};
use crate::effort::Effort;
use crate::engine::{Engine, Fault, MemoryDisk, Mode, Reader};
use crate::history::{History, Question, Unread};

const CHANGES: u64 = 100_000;
/// Far less than any copy of so many takes.
const LITTLE: u64 = 300_000;

struct Busy {
    engine: Engine,
    history: History,
    want: Want,
    op: fn(u64) -> Op,
    written: u64,
}

impl Busy {
    fn new(kind: Kind, selector: Selector, op: fn(u64) -> Op) -> Busy {
        let engine = open(&MemoryDisk::default());
        let history = History::new(engine.version().rows(), Time::ZERO, Span::ALL.into());
        let want = Want { key: Key { family: family(kind), id: "id".into() }, selector };
        Busy { engine, history, want, op, written: 0 }
    }

    /// Takes in so many changes, a hundred at each time.
    fn write(&mut self, count: u64) {
        for _ in 0..count / 100 {
            let (before, Key { family, id }) = (self.history.frontier(), &self.want.key);
            let origin = Origin::new(Stamp::new(Time(before.0 + 1), 0), View::at(before));
            let write =
                |at| Write { family: *family, op: (self.op)(self.written + at), ids: [id.clone()].into() };
            let record = Record { origin, writes: (0..100).map(write).collect() };
            self.history.extend(&[Arc::new(record)], Time(before.0 + 1));
            self.written += 100;
        }
    }

    fn fold(&mut self, base: Time) {
        let backlog = self.history.backlog(&self.history.newest, Span::ALL.into(), base);
        fold_backlog(&self.engine, backlog, base, Time::ZERO);
        self.history.succeed(self.engine.version().rows(), base, Span::ALL.into(), Moment(0));
    }

    fn reader(&self, mode: Mode) -> Reader {
        Reader::new(self.history.newest.rows.clone(), mode)
    }

    /// Whether the serving thread can finish a read from so far before the frontier, but for what is cold.
    fn is_served(&mut self, back: u64) -> bool {
        let (mut reader, snapshot) = (self.reader(Mode::Cached), Time(self.history.frontier().0 - back));
        loop {
            let question =
                Question { reader: &reader, want: &self.want, snapshot, effort: &Effort::serving() };
            match self.history.read(question, &mut (1 << 20)) {
                Err(Unread::Fault(Fault::Cold)) if reader.fetch().unwrap() => {}
                outcome => return outcome.is_ok(),
            }
        }
    }

    /// Reads as a worker does. Returns the value, how many jobs it took, and the bytes that it allocated.
    fn read_by_worker(&mut self) -> (Value, usize, u64) {
        let (reader, snapshot) = (&self.reader(Mode::Waiting), self.history.frontier());
        let (mut value, mut jobs) = (None, 0);
        let heap = allocation_counter::measure(|| {
            let mut excerpt = self.history.excerpt(snapshot);
            excerpt.add(&mut self.history, &self.want, snapshot);
            while value.is_none() {
                jobs += 1;
                let question =
                    Question { reader, want: &self.want, snapshot, effort: &Effort::of_worker(true) };
                match excerpt.read(Some(0), question, &mut (1 << 20)) {
                    Err(Unread::Unfinished) => {}
                    fill => value = Some(fill.unwrap().value),
                }
            }
        });
        (value.unwrap(), jobs, heap.bytes_total)
    }
}

fn scattered(number: u64) -> String {
    (number * 7919 % 1_000_003).to_string()
}

fn put(number: u64) -> Op {
    Op::AssignField(scattered(number).into(), Some("1".into()))
}

fn score(number: u64) -> Op {
    Op::AppendRanked { entry: scattered(number).as_str().into(), keep: 1 << 20 }
}

#[test]
fn the_serving_thread_leaves_very_many_changes_to_a_worker_and_no_read_goes_through_them_again() {
    let keys = [
        (Kind::Map, Selector::PageDown { before: None, limit: 20 }, put as fn(u64) -> Op),
        (Kind::Counter, Selector::Whole, |_| Op::Add(Count(1))),
        (Kind::Feed, Selector::Newest(20, Order::Ranked), score),
        (Kind::Feed, Selector::Newest(2100, Order::Ranked), score),
    ];
    for (kind, selector, op) in keys {
        let [mut busy, mut control] = [(); 2].map(|()| Busy::new(kind, selector.clone(), op));
        [&mut busy, &mut control].into_iter().for_each(|it| it.write(CHANGES));
        assert!(!busy.is_served(0), "{selector:?}: it went through them all");
        let (value, jobs, _) = busy.read_by_worker();
        assert!(jobs > 1, "{selector:?}: a worker had no break");
        control.fold(control.history.frontier());
        let (reader, snapshot) = (control.reader(Mode::Waiting), control.history.frontier());
        assert!(value == read_at(&mut control.history, &reader, &control.want, snapshot).unwrap().value);

        assert!(busy.is_served(0) && busy.is_served(500), "{selector:?}: the worker kept what it found");
        let (_, jobs, bytes) = busy.read_by_worker();
        assert!(jobs == 1 && bytes < LITTLE, "{selector:?}: {jobs} jobs, {bytes} bytes");
    }
}

#[test]
fn a_busy_map_whose_pages_are_read_is_kept_in_order_as_its_changes_come_across_folds_too() {
    let mut busy = Busy::new(Kind::Map, Selector::Page { after: None, limit: 20 }, put);
    busy.write(200);
    assert!(busy.is_served(0));
    for _ in 0..2 {
        busy.write(CHANGES / 2);
        assert!(busy.is_served(0));
        busy.fold(Time(busy.history.frontier().0 - 100));
    }
}

#[test]
fn one_read_of_a_field_does_not_sort_a_busy_map_and_many_do() {
    let op = |number: u64| {
        Op::AssignField(scattered(number % 70_000).into(), Some(number.to_string().as_str().into()))
    };
    let mut busy = Busy::new(Kind::Map, Selector::Element("0".into()), op);
    busy.write(CHANGES);
    assert!(!busy.is_served(0), "the serving thread went through them all");
    assert!(busy.read_by_worker().2 < 40 * CHANGES, "it sorted them");
    for first in (0..70_000).step_by(199) {
        busy.want.selector = Selector::Element(scattered(first).into());
        let (Value::Map(map), ..) = busy.read_by_worker() else { panic!("it is a map") };
        let last = Some(first + 70_000).filter(|&last| last < CHANGES).unwrap_or(first);
        assert_eq!(map.get(&scattered(first)), Some(&*last.to_string()));
    }
    assert!(busy.is_served(0));
}

#[test]
fn what_reads_keep_of_a_busy_key_counts_as_memory() {
    let mut busy = Busy::new(Kind::Map, Selector::Page { after: None, limit: 20 }, put);
    busy.write(CHANGES);
    let before = busy.history.weight();
    let heap = allocation_counter::measure(|| _ = busy.read_by_worker());
    let (counted, kept) = ((busy.history.weight() - before) as i64, heap.bytes_current);
    assert!(kept * 3 / 4 < counted && counted < kept * 3 / 2, "{counted} bytes count of {kept}");
}

#[test]
fn a_dated_queue_keeps_its_gaps_for_a_read_at_an_earlier_snapshot() {
    let op = |number: u64| match number {
        0 => Op::Expire(Time(1 << 60)),
        _ if number.is_multiple_of(2) => {
            Op::AssignField(format!("{:07}", number + 100).into(), Some("1".into()))
        }
        _ => Op::AssignField(format!("{:07}", number - 1).into(), None),
    };
    let mut busy = Busy::new(Kind::Map, Selector::Page { after: None, limit: 1 }, op);
    for _ in 0..2 {
        busy.write(CHANGES / 10);
        busy.read_by_worker();
        assert!(busy.is_served(0) && busy.is_served(3));
        busy.fold(busy.history.frontier());
    }
}
