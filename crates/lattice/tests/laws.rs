//! One law checker for all seven kinds, on random histories of concurrent writers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::{Stamp, Time, View};
use hence_lattice::*;
use proptest::prelude::*;
use proptest::sample::Index;

const NAMES: [&str; 6] = ["", "a", "a\0", "ab", "b", "c"];
const KEEP: u64 = 12;

fn op(kind: Kind, choice: u8, serial: usize) -> Op {
    let json = Json::from(serial.to_string().as_str());
    let (name, positive) = (Text::from(NAMES[usize::from(choice) % NAMES.len()]), choice < 170);
    match kind {
        Kind::Register => Op::Assign(positive.then_some(json)),
        Kind::Versions => Op::Revise(json),
        Kind::Counter => Op::Add(Count::from_number(f64::from(choice) / 10.0 - 9.0).unwrap()),
        Kind::Max => Op::Raise(f64::from(choice) - 99.0),
        Kind::Set if positive => Op::Insert(name),
        Kind::Set => Op::Remove(name),
        Kind::Map => Op::AssignField(name, positive.then_some(json)),
        Kind::Feed => Op::Append { entry: json, keep: KEEP },
    }
}

/// Records on one key in stamp order. Each writer has seen an earlier cut, and perhaps one record
/// above it together with all that this had seen.
fn histories() -> impl Strategy<Value = (Kind, Vec<Arc<Record>>)> {
    let steps = prop::collection::vec(any::<(u8, Index, Option<Index>)>(), 1..30);
    (prop::sample::select(&Kind::ALL[..]), steps).prop_map(|(kind, steps)| {
        let mut records: Vec<Arc<Record>> = Vec::new();
        for (serial, (choice, cut, reference)) in steps.into_iter().enumerate() {
            let mut view = View::at(Time(cut.index(serial + 1) as u64));
            if let Some(reference) = reference.filter(|_| serial > 0) {
                view.join(&reference.get(&records).origin.token());
            }
            let origin = Origin::new(Stamp::new(Time(serial as u64 + 1), choice.into()), view);
            let write = Write {
                family: Family::new("app", "f", kind),
                op: if choice % 32 == 31 { Op::Clear } else { op(kind, choice, serial) },
                ids: ["id".into()].into(),
            };
            records.push(Arc::new(Record { origin, writes: vec![write] }));
        }
        (kind, records)
    })
}

fn fold(mut value: Value, records: &[Arc<Record>]) -> Value {
    records.iter().for_each(|record| value.apply(&record.writes[0].op, &record.origin));
    value
}

fn join(a: &Deltas, b: &Deltas) -> Deltas {
    let mut both = a.clone();
    b.clone().take_through(Time::MAX).into_iter().for_each(|record| both.merge(record));
    both
}

/// What a function would be told.
fn answer(value: &Value, selector: &Selector) -> Vec<String> {
    fn of<T>(elements: &Elements<T>, selector: &Selector, show: fn(&str) -> &str) -> Vec<String> {
        match selector {
            Selector::Element(name) => elements.get(name).map(|it| show(it).into()).into_iter().collect(),
            Selector::Page { after, limit } => elements
                .page(after.as_deref(), *limit)
                .map(|(name, it)| format!("{name}={}", show(it)))
                .collect(),
            Selector::PageDown { before, limit } => {
                let all = Vec::from_iter(elements.page(None, u32::MAX)).into_iter().rev();
                let lower = all.filter(|(name, _)| before.as_deref().is_none_or(|before| *name < before));
                lower.take(*limit as usize).map(|(name, it)| format!("{name}={}", show(it))).collect()
            }
            _ => vec![elements.size().unwrap().to_string()],
        }
    }
    assert!(value.answers(selector), "{value:?} does not answer {selector:?}");
    match (value, selector) {
        (Value::Dated(_), _) => unreachable!("no op here gives a date"),
        (Value::Register(value), _) => value.iter().map(|json| json.to_string()).collect(),
        (Value::Versions(versions), _) => versions.values().map(|json| json.to_string()).collect(),
        (Value::Counter(count), _) => vec![count.to_number().to_string()],
        (Value::Max(max), _) => max.iter().map(f64::to_string).collect(),
        (Value::Set(set), _) => of(set, selector, |_| ""),
        (Value::Map(map), _) => of(map, selector, |json| json),
        (Value::Feed(feed), _) => feed.held().map(|json| json.to_string()).collect(),
    }
}

/// The contract's rule for each kind, stated on the set of writes with no folding at all.
fn specified(kind: Kind, records: &[Arc<Record>]) -> Vec<String> {
    let ops = || records.iter().map(|record| (&record.writes[0].op, &record.origin));
    let overridden = |origin: &Origin, by: &dyn Fn(&Op) -> bool| {
        ops().any(|(op, later)| by(op) && later.view.contains(origin.stamp))
    };
    let (mut listed, mut members, mut fields) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    let (mut tenths, mut highest) = (0, f64::MIN);
    for (op, origin) in ops() {
        match op {
            Op::Assign(value) => listed = value.iter().map(|json| json.to_string()).collect(),
            Op::Revise(json) if !overridden(origin, &|_| true) => listed.push(json.to_string()),
            Op::Add(amount) => tenths += (amount.to_number() * 10.0).round() as i64,
            Op::Raise(number) => highest = highest.max(*number),
            Op::Insert(name) if !overridden(origin, &|op| *op == Op::Remove(name.clone())) => {
                members.insert(name);
            }
            Op::AssignField(name, value) => drop(fields.insert(name, value)),
            Op::Append { entry, .. } => listed.insert(0, entry.to_string()),
            _ => {}
        }
    }
    match kind {
        Kind::Counter => vec![(tenths as f64 / 10.0).to_string()],
        Kind::Max => Vec::from_iter(records.first().map(|_| highest.to_string())),
        Kind::Set => members.iter().map(|name| format!("{name}=")).collect(),
        Kind::Map => {
            fields.iter().filter_map(|(name, json)| Some(format!("{name}={}", &**json.as_ref()?))).collect()
        }
        Kind::Feed => listed.into_iter().take(KEEP as usize).collect(),
        Kind::Register | Kind::Versions => listed,
    }
}

fn whole(kind: Kind) -> Value {
    match kind {
        Kind::Feed => Value::Feed(Box::new(Feed::new(0, u32::MAX, Default::default(), &[] as &[Json]))),
        _ => Value::empty(kind),
    }
}

const EVERYTHING: Selector = Selector::Page { after: None, limit: u32::MAX };

fn selectors() -> impl Strategy<Value = Selector> {
    let name = || prop::sample::select(&NAMES[..]).prop_map(Text::from);
    prop_oneof![
        Just(Selector::Size),
        name().prop_map(Selector::Element),
        (prop::option::of(name()), 0..4u32).prop_map(|(after, limit)| Selector::Page { after, limit }),
        (prop::option::of(name()), 0..4u32).prop_map(|(before, limit)| Selector::PageDown { before, limit }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn merging_is_commutative_associative_and_idempotent((_, records) in histories(), masks: [u32; 3]) {
        let [a, b, c] = masks.map(|mask| {
            let mut deltas = Deltas::default();
            records.iter().zip(0..).filter(|(_, bit)| mask >> bit & 1 == 1).for_each(|(it, _)| deltas.merge(it.clone()));
            deltas
        });
        prop_assert_eq!(join(&a, &b), join(&b, &a));
        prop_assert_eq!(join(&join(&a, &b), &c), join(&a, &join(&b, &c)));
        prop_assert_eq!(join(&a, &a), a);
    }

    #[test]
    fn any_delivery_gives_the_value_that_the_contract_names(
        (kind, records) in histories(),
        deliveries in prop::collection::vec(any::<(Index, bool)>(), 0..60),
    ) {
        let (mut deltas, mut value, mut delivered) = (Deltas::default(), whole(kind), BTreeSet::new());
        let scattered = deliveries.iter().map(|(which, folds)| (which.index(records.len()), *folds));
        for (at, folds) in scattered.chain((0..records.len()).rev().map(|at| (at, true))) {
            deltas.merge(records[at].clone());
            delivered.insert(at);
            if folds {
                let frontier = (0..).find(|at| !delivered.contains(at)).unwrap();
                value = fold(value, &deltas.take_through(Time(frontier as u64)));
            }
        }
        let since_clear = records.rsplit(|record| record.writes[0].op == Op::Clear).next().unwrap();
        prop_assert_eq!(answer(&value, &EVERYTHING), specified(kind, since_clear));
    }

    #[test]
    fn a_joined_change_does_what_its_ops_do((kind, records) in histories(), split: Index) {
        let (before, after) = records.split_at(split.index(records.len()));
        let mut change = Change::new(&after[0].writes[0].op, &after[0].origin);
        after[1..].iter().for_each(|record| change.push(&record.writes[0].op, &record.origin));
        let mut value = fold(whole(kind), before);
        change.apply_to(&mut value);
        prop_assert_eq!(value, fold(whole(kind), &records));
    }

    /// Each record has several ops, and sees only some of the records before it.
    #[test]
    fn a_change_keeps_the_order_of_each_members_inserts_and_removes(
        records in prop::collection::vec((any::<Index>(), prop::collection::vec(any::<(u8, Option<Index>)>(), 1..12)), 1..8),
    ) {
        let (mut change, mut inserts) = (None::<Change>, BTreeSet::new());
        for ((cut, ops), time) in records.into_iter().zip(1..) {
            let cut = cut.index(time);
            let origin = Origin::new(Stamp::new(Time(time as u64), 0), View::at(Time(cut as u64)));
            for (choice, seen) in ops {
                let (op, covered) = match (op(Kind::Set, choice, 0), seen.map(|seen| seen.index(cut + 1))) {
                    (Op::Remove(name), Some(seen)) => (Op::RemoveSeen(name, View::at(Time(seen as u64)).into()), seen),
                    (op, _) => (op, cut),
                };
                let member = op.element().unwrap().to_string();
                inserts.retain(|(name, at)| *name != member || (covered + 1..time).contains(at));
                inserts.extend(matches!(op, Op::Insert(_)).then_some((member, time)));
                match &mut change {
                    Some(change) => change.push(&op, &origin),
                    None => change = Some(Change::new(&op, &origin)),
                }
            }
        }
        let mut value = whole(Kind::Set);
        change.unwrap().apply_to(&mut value);
        let members = BTreeSet::from_iter(inserts.iter().map(|(name, _)| name));
        prop_assert_eq!(answer(&value, &Selector::Size), [members.len().to_string()]);
        prop_assert_eq!(answer(&value, &EVERYTHING), Vec::from_iter(members.iter().map(|name| format!("{name}="))));
    }

    #[test]
    fn a_part_of_a_collection_answers_as_the_whole_does(
        (kind, records) in histories(),
        split: Index,
        wanted in selectors(),
        others in prop::collection::vec(selectors(), 0..4),
    ) {
        let (before, after) = records.split_at(split.index(records.len()));
        let base = fold(whole(kind), before);
        let needed = wanted.before(after.iter().map(|record| &record.writes[0].op));
        let parts = others.iter().chain(&needed).filter(|_| matches!(kind, Kind::Set | Kind::Map));
        let mut parts = parts.map(|selector| base.least(selector));
        let Some(mut partial) = parts.next() else { return Ok(()) };
        parts.for_each(|part| partial.absorb(part));
        let (partial, all) = (fold(partial, after), fold(base.clone(), after));
        for selector in others.iter().filter(|selector| partial.answers(selector)).chain([&wanted]) {
            prop_assert_eq!(answer(&partial, selector), answer(&all, selector));
        }
    }
}

#[test]
fn counts_are_exact() {
    let count = |number| Count::from_number(number).unwrap();
    assert_eq!((count(0.1) + count(0.2)).to_number(), 0.3);
    for whole in [9_007_199.0, 9_007_200.0, -9_007_201.0, 1e15 + 1.0, 9_007_199_254_740_991.0] {
        assert_eq!(count(whole).to_number(), whole);
    }
    assert!(Count::from_number(f64::NAN).is_err());
}

#[test]
fn an_amount_that_a_counter_cannot_hold_is_refused() {
    for amount in [4e-10, -4e-10, 1.5e-9, 1.0 / 3.0, 1.000_000_000_4, 5e-324, 1e19, f64::INFINITY] {
        assert!(Count::from_number(amount).is_err(), "{amount}");
    }
    for (amount, meant) in
        [(0.1 + 0.2, 0.3), (100.1 - 100.0, 0.1), (19.99 * 3.0, 59.97), (-4e-9, -4e-9), (0.0, 0.0)]
    {
        assert_eq!(Count::from_number(amount).map(Count::to_number), Ok(meant));
    }
}

#[test]
fn a_counter_takes_what_ordinary_sums_of_money_come_to() {
    let cents = |cents: i64| Ok(Count(i128::from(cents) * 10_000_000));
    for old in (0..6_000_000).step_by(997) {
        for change in [1, -10, 99, 12_345] {
            let amount = (old + change) as f64 / 100.0 - old as f64 / 100.0;
            assert_eq!(Count::from_number(amount), cents(change), "{amount}");
        }
        assert_eq!(Count::from_number(old as f64 / 100.0 * 3.0), cents(3 * old));
    }
    assert_eq!(Count::from_number(1e15).map(Count::to_number), Ok(1e15));
}

#[test]
fn a_counter_takes_the_difference_of_two_large_balances() {
    for old in (6_000_000..400_000_000_i64).step_by(99_991) {
        for change in [1, -10, 99, 12_345] {
            let amount = (old + change) as f64 / 100.0 - old as f64 / 100.0;
            assert_eq!(Count::from_number(amount), Ok(Count(i128::from(change) * 10_000_000)), "{amount}");
        }
    }
    for amount in [0.010_000_000_4, 1.0 / 1024.0, 0.5f64.powi(32), 100.0 / 3.0] {
        assert!(Count::from_number(amount).is_err(), "{amount}");
    }
}
