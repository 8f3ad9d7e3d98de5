//! Every kind of value, small and large, whole and in parts, through fills, changes, patches, cleaning
//! and eviction. Whatever a reader finds must be what plain lattice values give at its snapshot.

use std::sync::Arc;

use fastrand::Rng;
use hence_cache::{Cache, Limits, Reader, Region};
use hence_causal::{Stamp, Time, View};
use hence_lattice::feed::Lead;
use hence_lattice::{
    Change, Count, Dating, Family, Key, Kind, Op, Order, Origin, Part, Selector, Text, Value,
};
use hence_wire::message::read::{Fill, Want};
use hence_wire::message::watch::Changes;

struct Model {
    rng: Rng,
    cache: Cache,
    reader: Reader,
    now: u64,
    /// How many names a collection draws from.
    names: u32,
    /// Whether keys are given dates.
    has_dates: bool,
    /// Whether feeds are mostly ordered.
    has_orders: bool,
    /// Each key's whole values, with the times from which they hold.
    keys: Vec<(Key, Vec<(u64, Value)>)>,
}

impl Model {
    fn new(seed: u64) -> Model {
        let mut rng = Rng::with_seed(seed);
        let (mut cache, region) = (Cache::default(), Arc::new(Region::create(seed, 0).unwrap()));
        cache.limits = Limits { bytes: 1 << rng.u32(13..22), unread_changes: rng.u8(4..) };
        cache.add_region(0, region.clone());
        cache.reset(Time(1));
        let mut keys = Vec::new();
        for (kind, id) in
            Kind::ALL.into_iter().flat_map(|kind| ["", "a", "a longer id, é"].map(|id| (kind, id)))
        {
            let (family, mut value) = (Family::new("app", "family", kind), Value::empty(kind));
            if let Value::Feed(feed) = &mut value {
                feed.widen(u32::MAX);
            }
            cache.add_family(0, family);
            keys.push((Key { family, id: id.into() }, vec![(0, value)]));
        }
        let names = [5, 60, 400][rng.usize(..3)];
        Model {
            rng,
            cache,
            reader: Reader::new(region),
            now: 1,
            names,
            has_dates: false,
            has_orders: false,
            keys,
        }
    }

    fn name(&mut self) -> Text {
        let number = self.rng.u32(..self.names);
        format!("{}{}", number / 3, ["", "\0", " ünd so weiter"][number as usize % 3])
            .trim_start_matches('0')
            .into()
    }

    fn op(&mut self, kind: Kind) -> Op {
        let json = format!("\"{}é{}\"", self.now, "x".repeat(self.rng.usize(..70))).as_str().into();
        let removes = self.rng.u8(..4) == 0;
        match kind {
            _ if self.rng.u16(..300) == 0 => Op::Clear,
            _ if self.has_dates && self.rng.u16(..600) == 0 => Op::Expire(hence_lattice::Life::RETIRED),
            _ if self.has_dates && self.rng.u8(..20) == 0 => {
                let at = Time(self.now + self.rng.u64(..2000));
                let ended = Dating::Ended(Time(self.now.saturating_sub(self.rng.u64(..20))));
                let ops = [
                    Op::Expire(at),
                    Op::Date(Dating::Renew(at)),
                    Op::Date(Dating::Begin(at)),
                    Op::Date(ended),
                ];
                ops[self.rng.usize(..ops.len())].clone()
            }
            Kind::Register => Op::Assign((!removes).then_some(json)),
            Kind::Versions => Op::Revise(json),
            Kind::Counter => Op::Add(Count(self.rng.i128(..) >> self.rng.u32(20..128))),
            Kind::Max => Op::Raise(self.rng.f64() * self.now as f64),
            Kind::Set if removes => Op::Remove(self.name()),
            Kind::Set => Op::Insert(self.name()),
            Kind::Map => Op::AssignField(self.name(), (!removes).then_some(json)),
            Kind::Feed if self.has_orders => {
                let entry = format!("\"{:08}{:052}\"", self.now + self.rng.u64(..400), 0);
                Op::append(entry.as_str().into(), 40, self.order())
            }
            Kind::Feed => Op::Append { entry: json, keep: if self.rng.u8(..50) == 0 { 2 } else { 40 } },
        }
    }

    fn order(&mut self) -> Order {
        if self.has_orders && self.rng.u8(..20) > 0 { Order::Ranked } else { Order::Appended }
    }

    fn selector(&mut self, kind: Kind) -> Selector {
        let limit = [0, 1, 3, 20, 1000][self.rng.usize(..5)];
        match (kind, self.rng.u8(..8)) {
            (Kind::Set | Kind::Feed, 0) => Selector::Size,
            (Kind::Feed, _) => Selector::Newest(limit, self.order()),
            (Kind::Set | Kind::Map, 1) => Selector::Page { after: None, limit },
            (Kind::Set | Kind::Map, 2) => Selector::Page { after: Some(self.name()), limit },
            (Kind::Set | Kind::Map, 3) => {
                Selector::PageDown { before: self.rng.bool().then(|| self.name()), limit }
            }
            (Kind::Set | Kind::Map, _) => Selector::Element(self.name()),
            _ => Selector::Whole,
        }
    }

    fn change(&mut self, index: usize) {
        let (key, mut value) = (self.keys[index].0.clone(), self.keys[index].1.last().unwrap().1.clone());
        let mut change: Option<Change> = None;
        for _ in 0..[1, 1, 1, 3, 30][self.rng.usize(..5)] {
            self.now += 1;
            let view = View::at(Time(self.now.saturating_sub(self.rng.u64(1..60))));
            let (op, mut origin) =
                (self.op(key.family.kind()), Origin::new(Stamp::new(Time(self.now), 0), view));
            if self.has_dates {
                origin.now = Time(self.now.saturating_sub(self.rng.u64(..100)));
            }
            value.apply(&op, &origin);
            self.keys[index].1.push((self.now, value.clone()));
            match &mut change {
                Some(change) => change.push(&op, &origin),
                None => change = Some(Change::new(&op, &origin)),
            }
        }
        let change = change.filter(|_| self.cache.watches(key.tag())).map(|change| (key, change));
        self.cache.advance(Time(self.now), Changes::from_iter(change).iter());
    }

    /// Returns whether it hit. A miss is filled with as little as a store might send.
    fn read(&mut self, index: usize) -> bool {
        let key = self.keys[index].0.clone();
        let (selector, name) = (self.selector(key.family.kind()), (key.tag(), key.family, key.id.as_str()));
        let snapshot = self.now.saturating_sub(if self.rng.bool() { 0 } else { self.rng.u64(..100) });
        let (since, truth) =
            self.keys[index].1.iter().rfind(|(since, _)| *since <= snapshot).unwrap().clone();
        let (want, mut items) = (Want { key: key.clone(), selector: selector.clone() }, String::new());
        let expected = describe(truth.part(&selector, &mut items));
        if let (Value::Feed(feed), true) = (truth.contents(), self.has_orders) {
            let mut leads = [None];
            self.reader.leads(key.family, &[&key.id], Time(snapshot), &mut leads);
            let top = feed.first(1, Order::Ranked).pop();
            let lead = top.map_or(Lead::LEAST, |top| Lead::of_text(top.trim_matches('"').as_bytes()));
            assert!(
                leads[0].is_none_or(|it| it == lead && truth.life().until().is_none()),
                "{key:?} at {snapshot}"
            );
        }
        let hit = self.reader.find(name, Time(snapshot), &selector);
        assert_eq!(hit.is_some(), self.cache.answers(&want, Time(snapshot)));
        if let Some(hit) = hit {
            assert_eq!(hit.until, truth.life().until());
            assert_eq!(describe(self.reader.part(hit, &selector)), expected, "{want:?} at {snapshot}");
            let shared = self.cache.share(&want, Time(snapshot)).unwrap();
            assert_eq!(describe(shared.value.part(&selector, &mut items)), expected);
            assert_eq!(shared.value.life(), truth.life());
            assert!(since <= shared.since.0 && (shared.since..=shared.through).contains(&Time(snapshot)));
            return true;
        }
        if snapshot == self.now {
            let value = if self.rng.u8(..30) == 0 { truth } else { Value::least(&truth, &selector) };
            self.cache.expect(&key);
            self.cache.fill(
                &key,
                Some((Fill { value, since: Time(since), through: Time(self.now) }, Time(self.now))),
            );
        }
        false
    }
}

fn describe(part: Part) -> String {
    match part {
        Part::List(items) | Part::Entries(items) => format!("{:?}", Vec::from_iter(items)),
        Part::Members(items) => format!("{:?}", Vec::from_iter(items.step_by(2))),
        plain => format!("{plain:?}"),
    }
}

#[test]
fn a_hit_is_what_the_whole_value_gives() {
    check_hits(false, false);
}

#[test]
fn so_is_one_of_a_key_with_a_date() {
    check_hits(true, false);
}

#[test]
fn so_is_one_of_an_ordered_feed() {
    check_hits(true, true);
    check_hits(false, true);
}

fn check_hits(has_dates: bool, has_orders: bool) {
    let (mut reads, mut hits) = (0, 0);
    for seed in 0..40 {
        let mut model = Model { has_dates, has_orders, ..Model::new(seed) };
        for _ in 0..12_000 {
            let index = model.rng.usize(..model.keys.len());
            if model.rng.u8(..10) == 0 {
                model.change(index);
            } else {
                reads += 1;
                hits += usize::from(model.read(index));
            }
            assert!(model.cache.bytes() <= model.cache.limits.bytes);
        }
    }
    assert!(hits > reads / 2, "only {hits} of {reads} reads hit");
}

#[test]
fn an_append_to_a_long_feed_does_not_write_it_again() {
    for order in [Order::Appended, Order::Ranked] {
        let mut model = Model::new(0);
        model.cache.limits = Limits { bytes: 64 << 20, unread_changes: u8::MAX };
        let key = model.keys.iter().find(|(key, _)| key.family.kind() == Kind::Feed).unwrap().0.clone();
        let origin = |time| Origin::new(Stamp::new(Time(time), 0), View::default());
        let append = |number: u64| Op::append(format!("\"{number:020}\"").as_str().into(), 2000, order);
        let mut value =
            Value::Feed(hence_lattice::Feed::new(0, 2000, Default::default(), &[] as &[&str]).into());
        (0..2000).for_each(|number| value.apply(&append(number), &origin(1)));
        model.cache.expect(&key);
        model
            .cache
            .fill(&key, Some((Fill { value: value.clone(), since: Time(1), through: Time(1) }, Time(1))));
        let before = model.cache.bytes();
        for time in 2..30 {
            value.apply(&append(2000 + time), &origin(time));
            let change = Change::new(&append(2000 + time), &origin(time));
            model.cache.advance(Time(time), Changes::from_iter([(key.clone(), change)]).iter());
        }
        assert!(model.cache.bytes() < before + 20_000, "{} bytes became {}", before, model.cache.bytes());
        assert_eq!(model.reader.peek((key.tag(), key.family, &key.id), Time(29)), Some(value));
    }
}

#[test]
fn the_table_of_tops_grows_with_the_feeds_and_follows_their_rows() {
    let mut model = Model::new(0);
    model.cache.limits = Limits { bytes: 64 << 20, unread_changes: u8::MAX };
    let family = Family::new("app", "family", Kind::Feed);
    let keys = Vec::from_iter((0..20_000).map(|id: u32| Key { family, id: id.to_string().into() }));
    let origin = |time| Origin::new(Stamp::new(Time(time), 0), View::default());
    let append = |number: usize| Op::append(number.to_string().as_str().into(), 5, Order::Ranked);
    // How many it finds. Each must be the key's number and so much more.
    let found = |model: &mut Model, snapshot, more| {
        let is_found = |(number, key): &(usize, &Key)| {
            let mut leads = [None];
            model.reader.leads(family, &[&key.id], Time(snapshot), &mut leads);
            leads[0].inspect(|&lead| assert_eq!(lead, Lead::of_number((number + more) as f64))).is_some()
        };
        keys.iter().enumerate().filter(is_found).count()
    };
    assert_eq!(found(&mut model, 1, 0), 0);
    for (number, key) in keys.iter().enumerate() {
        let mut value = Value::empty(Kind::Feed);
        value.apply(&append(number), &origin(1));
        model.cache.expect(key);
        model.cache.fill(key, Some((Fill { value, since: Time(1), through: Time(1) }, Time(1))));
    }
    assert!(found(&mut model, 1, 0) > 17_000);
    assert_eq!(found(&mut model, 2, 0), 0, "it is above the frontier");
    let change = |(number, key): (usize, &Key)| (key.clone(), Change::new(&append(number + 7), &origin(2)));
    model.cache.advance(Time(2), Changes::from_iter(keys.iter().enumerate().map(change)).iter());
    assert!(found(&mut model, 2, 7) > 17_000);
    assert_eq!(found(&mut model, 1, 0), 0, "they have changed since");
    model.cache.evict(&Vec::from_iter(keys.iter().map(Key::tag)));
    assert_eq!(found(&mut model, 2, 7), 0);
}

#[test]
fn a_change_to_a_large_set_does_not_write_it_again() {
    let mut model = Model::new(0);
    model.cache.limits = Limits { bytes: 64 << 20, unread_changes: u8::MAX };
    let index = model.keys.iter().position(|(key, _)| key.family.kind() == Kind::Set).unwrap();
    let key = model.keys[index].0.clone();
    let origin = |time| Origin::new(Stamp::new(Time(time), 0), View::default());
    let mut value = Value::empty(Kind::Set);
    (0..10_000).for_each(|member| value.apply(&Op::Insert(member.to_string().into()), &origin(1)));
    model.cache.expect(&key);
    model.cache.fill(&key, Some((Fill { value, since: Time(1), through: Time(1) }, Time(1))));
    let before = model.cache.bytes();
    model.cache.advance(
        Time(2),
        Changes::from_iter([(key.clone(), Change::new(&Op::Insert("new".into()), &origin(2)))]).iter(),
    );
    assert!(model.cache.bytes() - before < 200);
    let hit = model.reader.find((key.tag(), key.family, &key.id), Time(2), &Selector::Size).unwrap();
    assert_eq!(model.reader.part(hit, &Selector::Size), Part::Number(10_001.0));
}
