use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{
    Count, Dating, Elements, Family, Json, Key, Kind, Op, Order, Origin, Place, Record, Selector, Span, Text,
    Value, Write,
};
use hence_simnet::Random;
use hence_wire::message::read::{Fill, Want};

const NAMES: usize = 90;

/// Makes random records, and knows what every read of them should find.
pub struct Model {
    random: Random,
    ids: usize,
    ops: BTreeMap<Key, Vec<(Op, Origin)>>,
    stamps: Vec<Stamp>,
    /// The spans that an operator has deleted, each after the time of that and the last time that it erases.
    pub deletions: Vec<(Time, Time, Span)>,
    /// One write in this many comes with a date.
    dates_one_in: Option<usize>,
    /// Feeds change their order and their `keep` after every so many records.
    deploys_every: Option<usize>,
}

/// Some are empty, hold a NUL or begin with another; enough are long to overflow a head.
fn name(index: usize) -> Text {
    match index {
        0 => "".into(),
        1 => "\0".into(),
        _ => format!("{}{}", index / 3, ["", "\0", &"n".repeat(250)][index % 3]).into(),
    }
}

pub fn family(kind: Kind) -> Family {
    Family::new("test", "family", kind)
}

impl Model {
    pub fn new(random: Random, ids: usize) -> Model {
        Model {
            random,
            ids,
            ops: BTreeMap::new(),
            stamps: Vec::new(),
            deletions: Vec::new(),
            dates_one_in: None,
            deploys_every: None,
        }
    }

    pub fn with_dates(self, one_in: usize) -> Model {
        Model { dates_one_in: Some(one_in), ..self }
    }

    pub fn with_ordered_feeds(self, deploys_every: usize) -> Model {
        Model { deploys_every: Some(deploys_every), ..self }
    }

    /// A read may be by code of either kind.
    fn order(&mut self) -> Order {
        if self.deploys_every.is_some() && !self.random.one_in(4) { Order::Ranked } else { Order::Appended }
    }

    fn id(&mut self) -> Text {
        let among = if self.random.one_in(2) { 1 } else { self.ids };
        name(self.random.below(among))
    }

    fn json(&mut self) -> Json {
        let length = if self.random.one_in(40) { 3000 } else { self.random.below(120) };
        format!("\"{}{}\"", self.stamps.len(), "é".repeat(length / 2)).as_str().into()
    }

    fn op(&mut self, kind: Kind) -> Op {
        // Collections swell and dwindle in turn, so that they cross between their layouts.
        let adding = self.random.one_in(8) != (self.stamps.len() / 700).is_multiple_of(2);
        let element = name(self.random.below(NAMES));
        match kind {
            Kind::Register => Op::Assign(adding.then(|| self.json())),
            Kind::Versions => Op::Revise(self.json()),
            Kind::Counter => Op::Add(Count(self.random.below(5) as i128 - 2)),
            Kind::Max => Op::Raise(self.random.below(self.stamps.len() + 1) as f64 - 20.0),
            Kind::Set if adding => Op::Insert(element),
            Kind::Set => Op::Remove(element),
            Kind::Map => Op::AssignField(element, adding.then(|| self.json())),
            Kind::Feed if let Some(every) = self.deploys_every => {
                let deploy = self.stamps.len() / every;
                let order = if deploy % 3 == 1 { Order::Appended } else { Order::Ranked };
                let entry = format!("\"{}{}", self.random.below(300), &self.json()[1..]);
                let entry = if self.random.one_in(9) { "\"150\"" } else { &entry };
                Op::append(entry.into(), [20, 9, 70, 1, u64::MAX][deploy % 5], order)
            }
            Kind::Feed => {
                let keep = if self.random.one_in(100) { self.random.pick(&[0, 1, 9]) } else { 70 };
                Op::Append { entry: self.json(), keep: if adding { u64::MAX } else { keep } }
            }
        }
    }

    /// A record at `time`, which is above all earlier ones.
    pub fn record(&mut self, time: Time) -> Arc<Record> {
        let recent = &self.stamps[self.stamps.len().saturating_sub(12)..];
        let mut view = View::default();
        if !recent.is_empty() {
            view.raise(self.random.pick(recent).time());
            view.include(self.random.pick(recent));
        }
        let mut origin = Origin::new(Stamp::new(time, 0), view);
        let mut writes = Vec::new();
        for _ in 0..self.random.within(1..6) {
            let kind = self.random.pick(&Kind::ALL);
            let misfit = self.random.pick(&Kind::ALL);
            let op = if self.random.one_in(50) && self.dates_one_in.is_none() {
                self.op(misfit)
            } else {
                self.op(kind)
            };
            let ids = (0..self.random.within(1..4)).map(|_| self.id()).collect();
            writes.push(Write { family: family(kind), op, ids });
        }
        if self.stamps.len() % 53 == 11 {
            writes.insert(1, Write { op: Op::Clear, ..writes[0].clone() });
        }
        if let Some(one_in) = self.dates_one_in {
            origin.now = time - Duration::from_secs(self.random.pick(&[0, 0, 0, 1, 5, 29, 45]));
            for write in writes.clone() {
                let at = origin.now + Duration::from_secs(self.random.pick(&[0, 1, 4, 20, 100]));
                let op = match self.stamps.len() % 4 {
                    0 => Op::Date(Dating::Renew(at)),
                    1 => Op::Date(Dating::Begin(at)),
                    2 if write.op == Op::Clear => Op::Date(Dating::Ended(origin.now)),
                    _ => Op::Expire(at),
                };
                writes.extend(self.random.one_in(one_in).then_some(Write { op, ..write }));
            }
            if self.stamps.len() % 97 == 40 {
                writes.push(Write { op: Op::Expire(hence_lattice::Life::RETIRED), ..writes[0].clone() });
            }
            hence_lattice::put_dates_first(&mut writes);
        }
        for Write { family, op, ids } in &writes {
            for id in ids {
                let key = Key { family: *family, id: id.clone() };
                self.ops.entry(key).or_default().push((op.clone(), origin.clone()));
            }
        }
        self.stamps.push(origin.stamp);
        Arc::new(Record { origin, writes })
    }

    pub fn want(&mut self) -> Want {
        let kind = self.random.pick(&Kind::ALL);
        let (limit, element) = (self.random.pick(&[0, 1, 5, 40, u32::MAX]), name(self.random.below(NAMES)));
        let selector = match (kind, self.random.below(4)) {
            (Kind::Set | Kind::Map | Kind::Feed, 0) => Selector::Size,
            (Kind::Set | Kind::Map, 1) => Selector::Element(element),
            (Kind::Set | Kind::Map, choice) if self.stamps.len() % 3 == 1 => {
                Selector::PageDown { before: (choice == 2).then_some(element), limit }
            }
            (Kind::Set | Kind::Map, choice) => {
                Selector::Page { after: (choice == 2).then_some(element), limit }
            }
            (Kind::Feed, _) => Selector::Newest(limit, self.order()),
            _ => Selector::Whole,
        };
        Want { key: Key { family: family(kind), id: self.id() }, selector }
    }

    pub fn value(&self, key: &Key, snapshot: Time) -> Value {
        let mut value = Value::empty(key.family.kind());
        if let Value::Feed(feed) = &mut value {
            feed.widen(u32::MAX);
        }
        let applies =
            |(time, _, span): &&(Time, Time, Span)| *time <= snapshot && span.contains(Place::of(&key.id));
        let emptied = self.deletions.iter().rfind(applies).map_or(Time::ZERO, |(_, through, _)| *through);
        let ops = self.ops.get(key).into_iter().flatten().skip_while(|(_, it)| it.stamp.time() <= emptied);
        ops.take_while(|(_, origin)| origin.stamp.time() <= snapshot)
            .for_each(|(op, origin)| value.apply(op, origin));
        value
    }

    /// The ids of a family that hold something.
    pub fn ids(&self, kind: Kind, snapshot: Time) -> Vec<Text> {
        let keys = self.ops.keys().filter(|key| key.family == family(kind));
        keys.filter(|key| self.value(key, snapshot) != Value::empty(kind)).map(|key| key.id.clone()).collect()
    }

    /// All that the fill claims to know must be so, for all the time that it claims.
    pub fn check(&self, want: &Want, snapshot: Time, fill: &Fill) {
        assert!(fill.since <= snapshot && snapshot <= fill.through, "{want:?} at {snapshot:?}: {fill:?}");
        assert!(fill.value.answers(&want.selector), "{want:?}: {fill:?}");
        for time in [fill.since, snapshot, fill.through] {
            // What has lapsed may have been purged.
            let (expected, settled) =
                (self.value(&want.key, time), |it: &Value| it.life().settled(fill.through));
            assert_eq!(settled(&fill.value), settled(&expected), "{want:?} at {time:?}");
            let judged = |it: &Value| match it.life().has_lapsed(fill.through) {
                true => it.clone().at(fill.through),
                false => it.contents().clone(),
            };
            let same = match (&judged(&fill.value), &judged(&expected)) {
                // Inserts that no remove can tell apart may have been collapsed, but never the newest.
                (Value::Set(part), Value::Set(all)) => is_part_of(part, all, |adds| {
                    let mut adds = adds.clone();
                    let horizon = Time(fill.through.0.saturating_sub(130));
                    adds.collapse(horizon);
                    // It is marked if others were there when it was collapsed, which depends on when that was.
                    adds.restamp_oldest(|it| {
                        if it.time() <= horizon { hence_causal::Stamp::new(it.time(), 0) } else { it }
                    });
                    adds
                }),
                (Value::Map(part), Value::Map(all)) => is_part_of(part, all, Json::clone),
                (Value::Feed(part), Value::Feed(all)) => {
                    let order =
                        if part.window().is_in(Order::Appended) { Order::Appended } else { Order::Ranked };
                    let sorted = all.first(u32::MAX, Order::Ranked);
                    part.size() == all.size()
                        && part.held().eq(all.first(part.window().held, order))
                        && (!part.window().is_in(Order::Ranked)
                            || part.held().zip(sorted).all(|(a, b)| a == b))
                }
                (got, expected) => got == expected,
            };
            assert!(same, "{want:?} at {time:?} is {:?}, not {fill:?}", self.value(&want.key, time));
        }
    }
}

fn is_part_of<T: hence_lattice::Element + PartialEq>(
    part: &Elements<T>,
    all: &Elements<T>,
    plain: impl Fn(&T) -> T,
) -> bool {
    part.size().is_none_or(|size| Some(size) == all.size())
        && (0..NAMES).map(name).all(|name| {
            !part.knows(&name)
                || part.element(&name).as_ref().map(&plain) == all.element(&name).as_ref().map(&plain)
        })
}
