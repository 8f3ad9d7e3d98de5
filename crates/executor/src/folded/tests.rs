//! Reads under an overlay, against the plain way: the whole value, with every op applied in turn.

use std::sync::Arc;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Family, Kind, Op, Order, Origin, Record, Selector, Tag, Text, Value, Write};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::ops::Referenced;
use crate::overlay::{Folds, OwnWrites};

const SNAPSHOT: Time = Time(10);
const NOW: Time = Time(16);

/// One call's reads of one key.
struct Rig {
    family: Family,
    stored: Value,
    view: View,
    records: Vec<Arc<Record>>,
    referenced: Referenced,
    own: OwnWrites,
    /// Present if the call is one of many callees.
    shared: Option<Folds>,
    cached: Option<Value>,
    fetched: Option<Value>,
    /// How often all that is cached has been copied, and how many elements have been asked for.
    copies: usize,
    asked: usize,
}

fn absorb(held: &mut Option<Value>, value: Value) {
    match held {
        Some(held) => held.absorb(value),
        None => *held = Some(value),
    }
}

fn describe(value: &Value, selector: &Selector) -> String {
    let date = value.life().until().map(|until| format!(" until {until:?}")).unwrap_or_default();
    format!("{:?}{date}", value.part(selector, &mut String::new()))
}

fn origin(time: u64, seen: u64) -> Origin {
    Origin { stamp: Stamp::new(Time(time), 0), view: View::at(Time(seen)), now: Time(time - time % 4) }
}

impl Rig {
    /// The `stored` ops are in the snapshot, and each list of `referenced` ones is a record above it.
    fn new(kind: Kind, stored: Vec<Op>, referenced: Vec<Vec<Op>>) -> Rig {
        let (family, mut view) = (Family::new("app", "family", kind), View::at(SNAPSHOT));
        let mut value = Value::empty(kind);
        if let Value::Feed(feed) = &mut value {
            feed.widen(u32::MAX);
        }
        for (at, op) in stored.iter().enumerate() {
            value.apply(op, &origin(1 + (9 * at / stored.len()) as u64, 0));
        }
        let records = Vec::from_iter(referenced.into_iter().zip(11..).map(|(ops, time)| {
            let writes = ops.into_iter().map(|op| Write { family, op, ids: ["id".into()].into() }).collect();
            Arc::new(Record { origin: origin(time, time - 6), writes })
        }));
        records.iter().for_each(|record| view.include(record.stamp()));
        let (mut referenced, own) = (Referenced::new(&view, records.clone(), &[]), OwnWrites::default());
        referenced.now = NOW;
        Rig {
            family,
            stored: value,
            view,
            records,
            referenced,
            own,
            shared: None,
            cached: None,
            fetched: None,
            copies: 0,
            asked: 0,
        }
    }

    fn write(&mut self, op: Op) {
        self.own.log.extend([Write { family: self.family, op, ids: ["id".into()].into() }]).unwrap();
    }

    /// The answer, or else what is lacking. With `slack`, a page goes in steps.
    fn try_read(
        &mut self,
        mark: u32,
        selector: &Selector,
        slack: Option<u32>,
    ) -> Result<String, Vec<Selector>> {
        let (name, above) = ((Tag::of(self.family, "id"), self.family, "id"), (&self.view, &self.referenced));
        self.own.touches(name, mark, &self.referenced);
        let cached = |parts: Option<&[Selector]>| {
            let all = self.cached.as_ref()?;
            let Some(parts) = parts.filter(|_| matches!(all.contents(), Value::Set(_) | Value::Map(_)))
            else {
                self.copies += 1;
                return Some(all.clone());
            };
            let mut some = None;
            let known = parts.iter().filter(|part| all.answers(part));
            known.for_each(|part| absorb(&mut some, self.stored.least(part)));
            some
        };
        let fetched = self.fetched.as_ref();
        let found = match slack.filter(|_| selector.page_length().is_some()) {
            Some(slack) => self.own.fold_in_steps(name, mark, selector, above, fetched, slack),
            None => self.own.fold(self.shared.as_mut(), (name, mark), selector, above, cached, fetched),
        };
        match found {
            Ok(super::Folded { value, .. }) => {
                assert!(value.answers(selector));
                Ok(describe(value, selector))
            }
            Err(needed) => {
                Err(needed.into_iter().filter(|it| fetched.is_none_or(|all| !all.answers(it))).collect())
            }
        }
    }

    fn fetch(&mut self, part: &Selector, is_cached: bool, is_copied: bool) {
        self.asked += part.page_length().unwrap_or(1) as usize;
        for (held, is_kept) in [(&mut self.cached, is_cached), (&mut self.fetched, is_copied)] {
            if is_kept {
                absorb(held, self.stored.least(part));
            }
        }
    }

    fn read(&mut self, mark: u32, selector: Selector) -> String {
        loop {
            match self.try_read(mark, &selector, None) {
                Ok(answer) => return answer,
                Err(lacking) => lacking.iter().for_each(|part| self.fetch(part, true, true)),
            }
        }
    }

    fn plainly(&self, mark: u32, selector: &Selector) -> String {
        let (mut value, unsaved) =
            (self.stored.clone(), Origin { stamp: Stamp::UNSAVED, view: self.view.clone(), now: NOW });
        for record in &self.records {
            record.writes.iter().for_each(|write| value.apply(&write.op, &record.origin));
        }
        (0..mark).for_each(|at| value.apply(self.own.log.op(at), &unsaved));
        describe(&value, selector)
    }
}

struct Dice {
    random: StdRng,
    kind: Kind,
    names: u64,
    reverses: bool,
    clears: bool,
    dates: bool,
    order: Order,
}

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.random.next_u64() % bound
    }

    /// Some are the very next after others.
    fn name(&mut self) -> Text {
        let (number, end) = (self.below(self.names), ["", "", "", "\0"][self.below(4) as usize]);
        if number == 0 { end.into() } else { format!("{number}{end}").into() }
    }

    fn op(&mut self) -> Op {
        let (name, number, choice) = (self.name(), self.below(1000), self.below(6));
        let (json, seen) = (number.to_string().as_str().into(), Box::new(View::at(Time(self.below(10)))));
        match self.kind {
            _ if self.clears && number < 8 => Op::Clear,
            _ if self.dates && number >= 970 => Op::Expire(Time(number - 970)),
            Kind::Register => Op::Assign((choice > 0).then_some(json)),
            Kind::Versions if choice > 0 => Op::ReviseSeen(json, seen),
            Kind::Versions => Op::Revise(json),
            Kind::Counter => Op::Add(hence_lattice::Count::from_number(number as f64).unwrap()),
            Kind::Max => Op::Raise(number as f64),
            Kind::Set if choice == 0 => Op::RemoveSeen(name, seen),
            Kind::Set if choice < 3 => Op::Remove(name),
            Kind::Set => Op::Insert(name),
            Kind::Map => Op::AssignField(name, (choice > 2).then_some(json)),
            Kind::Feed => Op::append(json, 30, self.order),
        }
    }

    fn ops(&mut self, most: u64) -> Vec<Op> {
        (0..self.below(most)).map(|_| self.op()).collect()
    }

    fn selector(&mut self) -> Selector {
        match (self.kind, self.below(8)) {
            (Kind::Set | Kind::Map | Kind::Feed, 0) => Selector::Size,
            (Kind::Set | Kind::Map, 1..5) => Selector::Element(self.name()),
            (Kind::Set | Kind::Map, choice) if self.reverses && self.random.next_u32().is_multiple_of(2) => {
                Selector::PageDown { before: (choice > 5).then(|| self.name()), limit: self.below(8) as u32 }
            }
            (Kind::Set | Kind::Map, choice) => {
                Selector::Page { after: (choice > 5).then(|| self.name()), limit: self.below(8) as u32 }
            }
            (Kind::Feed, _) => Selector::Newest(self.below(40) as u32, self.order),
            _ => Selector::Whole,
        }
    }
}

/// Reads wait side by side while writes go on, and the cache and the job's copies come and go.
#[test]
fn reads_of_every_kind_under_an_overlay_are_those_of_the_whole_value() {
    let others = [Kind::Register, Kind::Versions, Kind::Counter, Kind::Max, Kind::Feed];
    for seed in 0..5400 {
        let kind = [Kind::Set, Kind::Map, others[seed as usize % 5]][seed as usize % 3];
        let kind = if seed < 5000 { kind } else { Kind::Feed };
        // The stored value, the references and the request may each be of another deploy.
        let order = |bit: u64| if seed >= 5000 && seed & bit > 0 { Order::Ranked } else { Order::Appended };
        let mut dice = Dice {
            random: StdRng::seed_from_u64(seed),
            kind,
            names: 4 << (seed % 7),
            reverses: seed >= 1500,
            clears: (2200..3500).contains(&seed),
            dates: seed >= 3000,
            order: order(2),
        };
        let referenced = (0..dice.below(4)).map(|_| dice.ops(30)).collect();
        dice.order = order(4);
        let mut rig = Rig::new(kind, dice.ops(2 * dice.names), referenced);
        dice.order = order(8);
        let (most_waiting, is_stepped) = (1 + dice.below(2) * dice.below(5), dice.below(8) == 0);
        let mut waiting = Vec::new();
        for step in 0..120 {
            dice.ops(4).into_iter().for_each(|op| rig.write(op));
            match dice.below(100) {
                0..4 => rig.cached = None,
                4..8 => rig.fetched = None,
                8..20 => rig.fetch(&dice.selector(), true, false),
                20 if seed % 2 == 0 => rig.cached = Some(rig.stored.clone()),
                _ => {}
            }
            waiting.push((rig.own.log.mark(), dice.selector()));
            let slack = (is_stepped && step > 60).then(|| dice.below(4) as u32);
            for trip in 0.. {
                assert!(trip < if is_stepped { 500 } else { 5 }, "seed {seed}: {waiting:?} get nowhere");
                let mut wants = Vec::new();
                waiting.retain(|(mark, selector)| match rig.try_read(*mark, selector, slack) {
                    Ok(answer) => {
                        assert_eq!(answer, rig.plainly(*mark, selector), "seed {seed}: {selector:?}");
                        false
                    }
                    Err(lacking) => {
                        assert!(!lacking.is_empty(), "seed {seed}: {selector:?} waits for nothing");
                        wants.extend(lacking);
                        true
                    }
                });
                if (waiting.len() as u64) < most_waiting {
                    break;
                }
                let is_copied = trip > 0 || dice.below(2) == 0;
                wants.iter().for_each(|part| rig.fetch(part, dice.below(4) > 0, is_copied));
            }
        }
    }
}

fn member(number: usize) -> Text {
    format!("{number:05}").into()
}

fn set_of(size: usize, referenced: Vec<Vec<Op>>) -> Rig {
    Rig::new(Kind::Set, (0..size).map(|number| Op::Insert(member(number))).collect(), referenced)
}

/// Each copy of all that is cached has all the ops folded over it.
fn assert_linear(rig: &Rig, elements: usize) {
    assert!(rig.copies < 20 && rig.asked < 3 * elements, "{} copies, {} elements", rig.copies, rig.asked);
}

#[test]
fn rule_350_a_cold_set_is_emptied_by_pages_without_beginning_again_at_each() {
    let mut rig = set_of(2000, Vec::new());
    for first in (0..2000).step_by(10) {
        let page = Selector::Page { after: None, limit: 10 };
        assert_eq!(rig.read(rig.own.log.mark(), page.clone()), rig.plainly(rig.own.log.mark(), &page));
        (first..first + 10).for_each(|number| rig.write(Op::Remove(member(number))));
    }
    assert_linear(&rig, 2000);
}

#[test]
fn rule_350_a_cold_set_is_filled_to_a_size_without_beginning_again_at_each_member() {
    let mut rig = set_of(100, Vec::new());
    for number in 0..500 {
        rig.write(Op::Insert(member(number)));
        assert_eq!(
            rig.read(rig.own.log.mark(), Selector::Size),
            format!("Number({}.0)", 100.max(number + 1))
        );
    }
    assert_linear(&rig, 500);
}

/// The first of two loops misses, and the second writes before that read is answered.
#[test]
fn rule_350_loops_side_by_side_do_not_fold_their_sessions_writes_again_at_each_miss() {
    let mut rig = set_of(0, vec![(0..500).map(|number| Op::Insert(member(2 * number))).collect()]);
    for number in (0..1000).step_by(2) {
        let (mark, has) = (rig.own.log.mark(), |number| Selector::Element(member(number)));
        rig.write(Op::Insert(member(1000 + number)));
        assert_eq!(rig.read(mark + 1, has(number + 1)), "Boolean(false)");
        assert_eq!(rig.read(mark, has(number)), "Boolean(true)");
    }
    assert_linear(&rig, 1000);
}

#[test]
fn rule_354_a_call_indexes_its_sessions_writes_only_after_many_misses_and_is_weighed_with_that() {
    let mut rig = set_of(0, vec![(0..1000).map(|number| Op::Insert(member(number))).collect()]);
    for number in 0..20 {
        assert_eq!(rig.read(0, Selector::Element(member(number))), "Boolean(true)");
        assert!(number > 5 || rig.own.index_bytes() == 0, "an index for {number} reads");
    }
    assert!(rig.own.index_bytes() > 100_000, "{}", rig.own.index_bytes());
}

#[test]
fn rule_350_pages_that_wait_side_by_side_do_not_each_fold_their_sessions_writes() {
    let mut rig = set_of(1000, vec![(1000..2000).map(|number| Op::Insert(member(number))).collect()]);
    rig.read(0, Selector::Element(member(0)));
    for number in 1..100 {
        let page = Selector::Page { after: Some(member(10 * number)), limit: 1 };
        assert!(rig.try_read(0, &page, None).is_err());
    }
    assert!(rig.own.index_bytes() > 0, "each has gone through all the ops");
}

#[test]
fn only_the_first_few_callees_fold_their_sessions_writes() {
    let mut rig = set_of(100, vec![(100..40_100).map(|number| Op::Insert(member(number))).collect()]);
    rig.shared = Some(Folds::default());
    let is_burdened = |number: &usize| {
        let selector = Selector::Element(member(199 * number));
        rig.own = OwnWrites::default();
        assert_eq!(rig.read(0, selector), "Boolean(true)");
        rig.own.is_burdened()
    };
    assert!((0..200).filter(is_burdened).count() < 20);
}
