//! Fills race with the stream of changes in every order; the cache must never give a wrong value.
//!
//! Counter `k` gains 1 at every time that is a multiple of `k`, so its value at any time is known.

use std::sync::Arc;

use hence_cache::{Cache, Limits, Loan, Reader, Region};
use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Count, Family, Key, Kind, Op, Origin, Value};
use hence_wire::message::read::Fill;
use hence_wire::message::watch::Changes;
use proptest::prelude::*;

const KEYS: std::ops::RangeInclusive<u64> = 1..=9;

#[derive(Clone, Debug)]
enum Event {
    Advance(u64),
    Ask(u64),
    /// The oldest question is answered at a snapshot this far from where the watch began, by a store
    /// whose frontier is this far past that.
    Answer(i64, u64),
    /// The oldest question has its value for a snapshot this far below the frontier, but no watch yet.
    Lend(u64),
}

fn events() -> impl Strategy<Value = Vec<Event>> {
    let event = prop_oneof![
        (1..4u64).prop_map(Event::Advance),
        KEYS.prop_map(Event::Ask),
        (0..6u64).prop_map(Event::Lend),
        (-6..6i64, 0..6u64).prop_map(|(offset, lead)| Event::Answer(offset, lead)),
    ];
    prop::collection::vec(event, 0..270)
}

fn key(k: u64) -> Key {
    Key { family: Family::new("app", "counts", Kind::Counter), id: k.to_string().into() }
}

fn cache() -> (Cache, Reader) {
    let (mut cache, region) = (Cache::default(), Arc::new(Region::create(0, 0).unwrap()));
    cache.add_region(0, region.clone());
    cache.add_family(0, key(1).family);
    (cache, Reader::new(region))
}

fn truth(k: u64, time: u64) -> Value {
    Value::Counter(Count((time / k).into()))
}

fn change(k: u64, after: u64, through: u64) -> Option<(Key, Change)> {
    let origin = |time| Origin::new(Stamp::new(Time(time), 0), View::default());
    let mut times = (after + 1..=through).filter(|time| time % k == 0);
    let mut change = Change::new(&Op::Add(Count(1)), &origin(times.next()?));
    times.for_each(|time| change.push(&Op::Add(Count(1)), &origin(time)));
    Some((key(k), change))
}

proptest! {
    #[test]
    fn a_hit_is_the_value_at_its_snapshot(events in events(), bytes in 200..4000usize, unread_changes in 0..4u8) {
        let ((mut cache, mut reader), mut frontier, mut asked) = (cache(), 100, Vec::new());
        cache.limits = Limits { bytes, unread_changes };
        cache.reset(Time(frontier));
        let mut handles = std::collections::BTreeMap::new();
        for event in events {
            match event {
                Event::Advance(step) => {
                    let watched = KEYS.filter(|&k| cache.watches(key(k).tag()));
                    let changes: Changes = watched.filter_map(|k| change(k, frontier, frontier + step)).collect();
                    frontier += step;
                    cache.advance(Time(frontier), changes.iter());
                }
                Event::Ask(k) => {
                    cache.expect(&key(k));
                    asked.insert(0, (k, frontier, None));
                }
                Event::Lend(age) => {
                    let Some((k, _, lent)) = asked.last_mut() else { continue };
                    let is_lent = cache.lend(&key(*k), &truth(*k, frontier - age), Time(frontier - age));
                    *lent = is_lent.then_some(frontier - age);
                }
                Event::Answer(offset, lead) => {
                    let Some((k, watched_after, lent)) = asked.pop() else { continue };
                    let lent = lent.filter(|_| offset % 2 == 0);
                    let snapshot = lent.unwrap_or(watched_after.saturating_add_signed(offset));
                    let since = snapshot / k * k;
                    let through = Time((snapshot + lead).min(since + k - 1));
                    let fill = Fill { value: truth(k, snapshot), since: Time(since), through };
                    let loan = Loan { snapshot: Time(snapshot), since: fill.since, through };
                    match lent {
                        Some(_) => cache.keep_lent(&key(k), loan, Some(Time(watched_after))),
                        None => cache.fill(&key(k), Some((fill, Time(watched_after)))),
                    }
                }
            }
            prop_assert!(cache.bytes() <= bytes);
            for (k, snapshot) in KEYS.flat_map(|k| (frontier - 12..frontier + 6).map(move |time| (k, time))) {
                let key = key(k);
                if let Some(value) = reader.value((key.tag(), key.family, &key.id), Time(snapshot), None) {
                    prop_assert_eq!(value, truth(k, snapshot), "key {} at {}", k, snapshot);
                }
                let found = reader.find_unchanged((key.tag(), key.family, &key.id), Time(snapshot), Time(snapshot));
                handles.extend(found.map(|handle| (k, (handle, snapshot))));
            }
            for (&k, &(handle, snapshot)) in &handles {
                prop_assert!(!reader.are_current([handle], Time(frontier)) || truth(k, snapshot) == truth(k, frontier));
            }
        }
    }
}

#[test]
fn a_hot_key_still_hits_on_the_snapshot_before_its_last_change() {
    let ((mut cache, mut reader), key) = (cache(), key(1));
    cache.limits = Limits { bytes: 1 << 20, unread_changes: 8 };
    cache.reset(Time(10));
    cache.expect(&key);
    cache.fill(&key, Some((Fill { value: truth(1, 10), since: Time(10), through: Time(10) }, Time(10))));
    cache.advance(Time(15), Changes::from_iter(change(1, 10, 15)).iter());
    let mut at = |time| reader.value((key.tag(), key.family, &key.id), Time(time), None);
    assert_eq!([at(10), at(12), at(15), at(16)], [Some(truth(1, 10)), None, Some(truth(1, 15)), None]);
}

#[test]
fn a_replay_that_comes_after_later_changes_is_applied_before_them() {
    let ((mut cache, mut reader), key) = (cache(), key(1));
    cache.limits = Limits { bytes: 1 << 20, unread_changes: 8 };
    cache.reset(Time(15));
    cache.expect(&key);
    cache.advance(Time(20), Changes::from_iter(change(1, 15, 20)).iter());
    cache.replay(&Changes::from_iter([change(1, 10, 15).unwrap(), change(1, 15, 20).unwrap()]));
    cache.fill(&key, Some((Fill { value: truth(1, 10), since: Time(10), through: Time(10) }, Time(10))));
    assert_eq!(reader.value((key.tag(), key.family, &key.id), Time(20), None), Some(truth(1, 20)));
}

/// One relay tells of an import. The cache then starts again from before it, with a relay that has yet to come to it.
#[test]
fn an_import_that_was_heard_of_before_a_reset_empties_the_cache_again() {
    let ((mut cache, mut reader), key) = (cache(), key(1));
    cache.limits = Limits { bytes: 1 << 20, unread_changes: 8 };
    cache.reset(Time(5));
    cache.note_import(Some(0), Time(20));
    cache.reset(Time(10));
    cache.expect(&key);
    cache.fill(&key, Some((Fill { value: truth(1, 10), since: Time(10), through: Time(10) }, Time(10))));
    cache.note_import(Some(0), Time(20));
    cache.advance(Time(20), []);
    assert_eq!(reader.value((key.tag(), key.family, &key.id), Time(20), None), None);
}
