//! What a cache keeps for fills that are under way is bounded, and no fill is cached without a change.

use std::sync::Arc;

use hence_cache::{Cache, Limits};
use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Count, Family, Key, Kind, Op, Origin, Selector, Value};
use hence_wire::message::read::{Fill, Want};

/// Returns a cache that has had `op` at each time up to `last` while two fills were expected, and how many
/// of those changes it still holds.
fn after_changes(key: &Key, op: Op, last: u64) -> (Cache, usize) {
    let mut cache = Cache::new(1);
    cache.limits = Limits { bytes: 1 << 20, unread_changes: 1 };
    (0..2).for_each(|_| cache.expect(key));
    let origin = |time| Origin { stamp: Stamp::new(Time(time), 0), view: View::default() };
    let changes =
        Vec::from_iter((1..=last).map(|time| Arc::new(Change::new(key.clone(), &op, &origin(time)))));
    changes.chunks(1).for_each(|change| cache.advance(change[0].last, change));
    (cache, changes.iter().filter(|change| Arc::strong_count(change) > 1).count())
}

#[test]
fn a_key_that_is_always_being_fetched_keeps_only_its_latest_changes() {
    let key = Key { family: Family::new("app", "likes", Kind::Counter), id: "id".into() };
    let (mut cache, held) = after_changes(&key, Op::Add(Count(1)), 10_000);
    assert!(held < 1000, "{held}");

    let mut after_fill_at = |time: u64| {
        let fill = Fill { value: Value::Counter(Count(time.into())), since: Time(time), through: Time(time) };
        cache.fill(&key, Some((fill, Time::ZERO)));
        cache
            .share(&Want { key: key.clone(), selector: Selector::Whole }, Time(10_000))
            .map(|fill| fill.value)
    };
    assert_eq!([after_fill_at(1), after_fill_at(9990)], [None, Some(Value::Counter(Count(10_000)))]);
}

#[test]
fn large_changes_are_counted_in_bytes() {
    let key = Key { family: Family::new("app", "pages", Kind::Register), id: "id".into() };
    let (_, held) = after_changes(&key, Op::Assign(Some("1".repeat(500_000).as_str().into())), 100);
    assert!(held < 10, "{held}");
}
