//! Folds of large sets and maps, which look up a few changed elements and scan for many.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Adds, Json, Kind, Op, Origin, Place, Record, Span, Text, Write};
use hence_simnet::Random;

use super::model::family;
use super::rows::{NEVER, add_run, compact, fold_into, open};
use crate::engine::{Engine, MemoryDisk, Mode, Reader, RowKey, Rows};
use crate::fold::{Backlog, fold};
use crate::layout::collection::{Collection, Element};

const NAMES: u64 = 4000;

/// Some are empty, begin with another, or sort otherwise in UTF-16 than in UTF-8.
fn name(number: u64) -> Text {
    let stem = if number < 4 { String::new() } else { format!("{:04}", number / 4) };
    (stem + ["", "\0", "\u{ffff}", "😀"][number as usize % 4]).into()
}

/// Puts and removes. They may repeat a name, or lie before, between or after all that are stored.
fn random_changes(random: &mut Random) -> Vec<(Text, Option<Json>)> {
    if random.one_in(12) {
        return (random.pick(&[0, 20, 2000])..NAMES).map(|number| (name(number), None)).collect();
    }
    let (width, percent_of_puts) = (random.pick(&[10, 400, NAMES]), random.pick(&[10, 60, 100]));
    let anywhere = random.within(0..NAMES - width + 1);
    let first = random.pick(&[0, anywhere, NAMES - width]);
    Vec::from_iter((0..random.pick(&[1, 7, 8, 9, 30, 300, 3000])).map(|_| {
        // The long ones are blobs.
        let padding = " ".repeat(if random.one_in(200) { 40_000 } else { 0 });
        let value = format!("\"{}{padding}\"", random.bits()).as_str().into();
        (name(first + random.within(0..width)), (random.below(100) < percent_of_puts).then_some(value))
    }))
}

/// Makes the changes to a set and a map of one id, whose rows are therefore next to each other.
fn record(time: Time, changes: &[(Text, Option<Json>)]) -> Arc<Record> {
    let writes = changes.iter().cloned().flat_map(|(name, value)| {
        let in_set = if value.is_some() { Op::Insert(name.clone()) } else { Op::Remove(name.clone()) };
        let write = |(kind, op)| Write { family: family(kind), op, ids: ["id".into()].into() };
        [(Kind::Set, in_set), (Kind::Map, Op::AssignField(name, value))].map(write)
    });
    let origin = Origin::new(Stamp::new(time, 0), View::at(seen_at(time)));
    Arc::new(Record { origin, writes: writes.collect() })
}

/// A record has not seen the one before it, so what its removes do depends on the stamps that the fold reads.
fn seen_at(time: Time) -> Time {
    Time(time.0.saturating_sub(2))
}

/// As an import's do, its rows hide all older ones.
fn replace_with(engine: &Engine, record: Arc<Record>) {
    add_run(engine, record.stamp().time(), |sink| {
        fold(Rows::default(), &[Backlog::new(Span::ALL.into(), &[record])], Time::ZERO, &mut |key, cell| {
            sink(if key.part.is_none() { key.resetting() } else { key }, cell)
        })
    });
}

/// The elements, which must be as many as the head says.
fn stored<T: Element>(engine: &Engine, kind: Kind) -> BTreeMap<Text, T> {
    let (reader, mut elements) = (Reader::new(engine.version().rows(), Mode::Waiting), BTreeMap::new());
    let collection = Collection::load(&reader, RowKey::head(Place::of("id"), family(kind), "id")).unwrap();
    let keep = |name: &str, element: Option<T>| {
        elements.extend(element.map(|element| (name.into(), element)));
        true
    };
    collection.scan(&reader, "", keep).unwrap();
    for before in [None, Some(name(0)), Some(name(NAMES / 2)), Some(name(NAMES))] {
        let mut expected = elements.keys().rev().filter(|&name| before.as_ref().is_none_or(|it| name < it));
        let check = |name: &str, element: Option<T>| {
            assert!(element.is_none() || expected.next().is_some_and(|it: &Text| it == name));
            true
        };
        collection.scan_down(&reader, before.as_deref(), check).unwrap();
        assert_eq!(expected.next(), None);
    }
    assert_eq!(collection.size, elements.len() as u64, "the size of the {kind:?}");
    elements
}

#[test]
fn a_large_set_and_map_match_plain_ones_however_much_of_them_each_fold_changes() {
    for seed in 0..6 {
        let (mut random, engine) = (Random::new(seed), open(&MemoryDisk::default()));
        // The set has the times of each member's inserts.
        let (mut map, mut set) = (BTreeMap::new(), BTreeMap::<Text, Vec<Time>>::new());
        for now in (1..50).map(Time) {
            let mut changes = random_changes(&mut random);
            if random.one_in(10) {
                changes.push((name(0), Some("0".into())));
                replace_with(&engine, record(now, &changes));
                (map, set) = Default::default();
            } else {
                fold_into(&engine, &[record(now, &changes)]);
            }
            for (name, value) in changes {
                let inserts = set.entry(name.clone()).or_default();
                if let Some(value) = value {
                    inserts.push(now);
                    map.insert(name, value);
                } else {
                    inserts.retain(|&time| seen_at(now) < time && time < now);
                    map.remove(&name);
                }
            }
            set.retain(|_, inserts| !inserts.is_empty());
            if random.one_in(10) {
                compact(&engine, NEVER);
            }
            assert!(stored::<Json>(&engine, Kind::Map) == map, "seed {seed} at {now:?}");
            assert!(stored::<Adds>(&engine, Kind::Set).keys().eq(set.keys()), "seed {seed} at {now:?}");
        }
    }
}

#[test]
fn a_few_changes_do_not_scan_all_the_removed_elements_between_them() {
    let (disk, removed) = (MemoryDisk::default(), 900..50_000);
    let engine = open(&disk);
    let change = |time, numbers: Vec<u64>, value: Option<&str>| {
        let changes = Vec::from_iter(numbers.into_iter().map(|number| (name(number), value.map(Json::from))));
        fold_into(&engine, &[record(Time(time), &changes)]);
    };
    change(2, (0..removed.end + 7).collect(), Some("1"));
    change(4, removed.clone().collect(), None);
    let before = disk.counts().bytes_read;
    change(6, (removed.end..removed.end + 7).chain([0]).collect(), None);
    let read = disk.counts().bytes_read - before;
    assert!(read < disk.bytes() / 10, "it read {read} bytes of {}", disk.bytes());
    let left = BTreeSet::from_iter((1..removed.start).map(name));
    assert!(stored::<Json>(&engine, Kind::Map).keys().eq(&left));
    assert!(stored::<Adds>(&engine, Kind::Set).keys().eq(&left));
}

#[test]
fn an_element_of_a_busy_map_is_read_from_no_run_that_lacks_it() {
    let disk = MemoryDisk::default();
    let engine = open(&disk);
    let put = |time: u64, numbers: std::ops::Range<u64>| {
        let changes =
            Vec::from_iter(numbers.map(|number| (name(number), Some(time.to_string().as_str().into()))));
        fold_into(&engine, &[record(Time(time), &changes)]);
    };
    // The bytes that it takes to read 20 elements, each by itself.
    let cost = |numbers: std::ops::Range<u64>, expected: &str| {
        let before = disk.counts().bytes_read;
        for name in numbers.map(name) {
            let (reader, head) = (
                Reader::new(engine.version().rows(), Mode::Waiting),
                RowKey::head(Place::of("id"), family(Kind::Map), "id"),
            );
            assert_eq!(
                reader.get(head.with_part(name.as_bytes())).unwrap().unwrap()[1..],
                *expected.as_bytes()
            );
        }
        disk.counts().bytes_read - before
    };
    put(1, 0..NAMES);
    let [_, alone] = [(); 2].map(|()| cost(0..20, "1"));
    (2..22).for_each(|time| put(time, 100 * time..100 * time + 20));
    let under_others = cost(0..20, "1");
    assert!(under_others < 2 * alone, "it read {under_others} bytes, and {alone} with one run");
    cost(500..520, "5");
}
