//! Pages over many removed elements.

use std::collections::BTreeSet;
use std::sync::Arc;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Key, Kind, Op, Origin, Record, Selector, Span, Text, Value, Write};
use hence_simnet::Random;
use hence_wire::Moment;
use hence_wire::message::read::Want;

use super::model::family;
use super::rows::{fold_backlog, fold_into, open};
use crate::effort::Effort;
use crate::engine::{Engine, Fault, MemoryDisk, Mode, Reader};
use crate::history::{Chains, Excerpt, History, Question, Unread};

/// A set of numbers, which takes one record at each time.
struct Queue {
    engine: Engine,
    history: History,
    /// Whether it stores each number's mirror image, and is read from its end.
    is_mirrored: bool,
}

fn name(number: u64) -> Text {
    format!("{number:06}").into()
}

impl Queue {
    fn new(is_mirrored: bool) -> Queue {
        let engine = open(&MemoryDisk::default());
        let history = History::new(engine.version().rows(), Time::ZERO, Span::ALL.into());
        Queue { history: history.with_chains(Chains::new(0, b"seed").sized_for(1)), engine, is_mirrored }
    }

    /// Turns a member into its stored name, or back.
    fn mirror(&self, member: &str) -> Text {
        if self.is_mirrored { name(999_999 - member.parse::<u64>().unwrap()) } else { member.into() }
    }

    fn record(&self, ops: impl IntoIterator<Item = Op>) -> Arc<Record> {
        let before = self.history.frontier();
        let origin = Origin::new(Stamp::new(Time(before.0 + 1), 0), View::at(before));
        let write = |op| Write { family: family(Kind::Set), op, ids: ["id".into()].into() };
        let ops = ops.into_iter().map(|op| match op {
            Op::Insert(member) => Op::Insert(self.mirror(&member)),
            Op::Remove(member) => Op::Remove(self.mirror(&member)),
            other => other,
        });
        Arc::new(Record { origin, writes: ops.map(write).collect() })
    }

    fn write(&mut self, ops: impl IntoIterator<Item = Op>) {
        let record = self.record(ops);
        self.history.extend(std::slice::from_ref(&record), record.stamp().time());
    }

    fn fold(&mut self, base: Time) {
        let backlog = self.history.backlog(&self.history.newest, Span::ALL.into(), base);
        fold_backlog(&self.engine, backlog, base, Time::ZERO);
        self.history.succeed(self.engine.version().rows(), base, Span::ALL.into(), Moment(0));
    }

    /// As an import's do, these reach the rows and never the journal.
    fn import(&mut self, ops: Vec<Op>) {
        self.fold(self.history.frontier());
        let record = self.record(ops);
        fold_into(&self.engine, std::slice::from_ref(&record));
        self.history.succeed(
            self.engine.version().rows(),
            record.stamp().time(),
            Span::ALL.into(),
            Moment(0),
        );
    }

    /// A page, and whether it had so many removed members to pass that a worker had to read it.
    fn page(&mut self, after: Option<u64>, limit: u32, snapshot: Time) -> (Vec<u64>, bool) {
        let (key, after) =
            (Key { family: family(Kind::Set), id: "id".into() }, after.map(|it| self.mirror(&name(it))));
        let selector = match self.is_mirrored {
            true => Selector::PageDown { before: after.clone(), limit },
            false => Selector::Page { after: after.clone(), limit },
        };
        let want = Want { key, selector };
        let mut reader = Reader::new(self.history.covering(snapshot).unwrap().rows.clone(), Mode::Cached);
        let mut excerpt = None;
        loop {
            let question = Question { reader: &reader, want: &want, snapshot, effort: &Effort::unlimited() };
            let outcome = match &excerpt {
                Some(excerpt) => Excerpt::read(excerpt, Some(0), question, &mut (1 << 30)),
                None => self.history.read(question, &mut (1 << 30)),
            };
            match outcome.map(|it| it.value) {
                Ok(Value::Set(set)) => {
                    let number = |(name, _): (&str, &str)| self.mirror(name).parse().unwrap();
                    let page = match self.is_mirrored {
                        true => set.page_down(after.as_deref(), limit).map(number).collect(),
                        false => set.page(after.as_deref(), limit).map(number).collect(),
                    };
                    return (page, excerpt.is_some());
                }
                Err(Unread::Fault(Fault::Cold)) if reader.fetch().unwrap() => {}
                Err(Unread::Fault(Fault::Cold)) => {
                    excerpt.insert(self.history.excerpt(snapshot)).add(&mut self.history, &want, snapshot);
                    reader.mode = Mode::Waiting;
                }
                other => panic!("{other:?}"),
            }
        }
    }
}

#[test]
fn only_the_first_page_passes_over_a_queues_removed_members() {
    drain(Queue::new(false));
}

#[test]
fn so_it_is_if_the_queue_is_read_in_reverse() {
    drain(Queue::new(true));
}

fn drain(mut queue: Queue) {
    queue.write((0..9000).map(name).map(Op::Insert));
    // The first is stuck there.
    queue.write((1..3000).map(name).map(Op::Remove));
    for first in (3000..9000).step_by(100) {
        let expected = Vec::from_iter([0].into_iter().chain(first..first + 100));
        assert_eq!(queue.page(None, 101, queue.history.frontier()), (expected, first == 3000));
        queue.write((first..first + 100).map(name).map(Op::Remove));
        for _ in 0..2 * u64::from(first % 1500 == 0) {
            // One is put back, and taken again.
            queue.write([Op::Insert(name(first / 2)), Op::Remove(name(first / 2))]);
            queue.fold(queue.history.frontier());
        }
    }
    assert_eq!(queue.page(None, 2, queue.history.frontier()), (vec![0], false));
}

#[test]
fn rule_631_a_page_jumps_no_member_at_any_snapshot() {
    for (seed, is_mirrored) in (0..12).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut random, mut queue, mut past) =
            (Random::new(seed), Queue::new(is_mirrored), vec![BTreeSet::new()]);
        for now in 1..150u64 {
            let (first, count) = (random.within(0..1000), random.pick(&[1, 3, 100, 400]));
            let (numbers, is_insert) = (first..first + count, random.one_in(if count < 100 { 1 } else { 4 }));
            let ops = Vec::from_iter(numbers.clone().map(name).map(if is_insert {
                Op::Insert
            } else {
                Op::Remove
            }));
            if random.one_in(25) {
                queue.import(ops)
            } else {
                queue.write(ops)
            }
            let mut members = past[past.len() - 1].clone();
            numbers.for_each(|number| {
                _ = if is_insert { members.insert(number) } else { members.remove(&number) }
            });
            past.push(members);
            if random.one_in(10) {
                queue.fold(Time(now.saturating_sub(random.within(0..4))).max(queue.history.newest.base));
            }
            for _ in 0..random.within(0..3) {
                let snapshot = now.saturating_sub(random.pick(&[0, 0, 1, 3, 15]));
                let (after, limit) =
                    (random.one_in(2).then(|| random.within(0..1000)), random.pick(&[1, 20, 2000]));
                let expected = past[snapshot as usize]
                    .iter()
                    .copied()
                    .filter(|&it| Some(it) > after)
                    .take(limit as usize);
                assert_eq!(
                    queue.page(after, limit, Time(snapshot)).0,
                    Vec::from_iter(expected),
                    "seed {seed}"
                );
            }
        }
    }
}
