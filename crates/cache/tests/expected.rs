//! What a cache keeps for fills that are under way is bounded, and no fill is cached without a change.

use hence_cache::{Cache, Limits};
use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Count, Family, Key, Kind, Op, Origin, Selector, Value};
use hence_wire::message::read::{Fill, Want};
use hence_wire::message::watch::Changes;

/// Returns a cache that has had `op` at each time up to `last` while two fills were expected.
fn after_changes(key: &Key, op: Op, last: u64) -> Cache {
    let mut cache = Cache::new(1);
    cache.limits = Limits { bytes: 1 << 20, unread_changes: 1 };
    (0..2).for_each(|_| cache.expect(key));
    let origin = |time| Origin::new(Stamp::new(Time(time), 0), View::default());
    for time in 1..=last {
        cache
            .advance(Time(time), Changes::from_iter([(key.clone(), Change::new(&op, &origin(time)))]).iter());
    }
    cache
}

/// The key's value after a fill from `time`, which is cached exactly if every later change is still held.
fn after_fill(cache: &mut Cache, key: &Key, value: Value, time: u64) -> Option<Value> {
    cache.fill(key, Some((Fill { value, since: Time(time), through: Time(time) }, Time::ZERO)));
    cache
        .share(&Want { key: key.clone(), selector: Selector::Whole }, cache.frontier())
        .map(|fill| fill.value)
}

#[test]
fn a_key_that_is_always_being_fetched_keeps_only_its_latest_changes() {
    let key = Key { family: Family::new("app", "likes", Kind::Counter), id: "id".into() };
    let mut cache = after_changes(&key, Op::Add(Count(1)), 10_000);
    let found =
        [9000u64, 9990].map(|time| after_fill(&mut cache, &key, Value::Counter(Count(time.into())), time));
    assert_eq!(found, [None, Some(Value::Counter(Count(10_000)))]);
}

#[test]
fn large_changes_are_counted_in_bytes() {
    let key = Key { family: Family::new("app", "pages", Kind::Register), id: "id".into() };
    let mut cache = after_changes(&key, Op::Assign(Some("1".repeat(500_000).as_str().into())), 100);
    cache.limits.bytes = 16 << 20;
    let is_cached = [90, 99].map(|time| after_fill(&mut cache, &key, Value::Register(None), time).is_some());
    assert_eq!(is_cached, [false, true]);
}

#[test]
fn a_fill_pays_only_for_the_changes_that_it_lacks() {
    let key = Key { family: Family::new("app", "likes", Kind::Counter), id: "id".into() };
    let [fresh, old] = [199u64, 100].map(|time| {
        let mut cache = after_changes(&key, Op::Add(Count(1)), 200);
        let value = after_fill(&mut cache, &key, Value::Counter(Count(time.into())), time);
        assert_eq!(value, Some(Value::Counter(Count(200))));
        cache.merged_bytes()
    });
    assert_eq!(100 * fresh, old);
}
