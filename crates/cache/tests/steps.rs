//! Whatever concerns every entry is done in short steps, while the cache goes on changing.

use std::collections::BTreeSet;
use std::sync::Arc;

use fastrand::Rng;
use hence_cache::{Cache, Cursor, Limits, Region};
use hence_causal::Time;
use hence_lattice::{Count, Family, Key, Kind, Selector, Value};
use hence_wire::message::read::{Fill, Want};
use hence_wire::shards::Shard;

const NOW: Time = Time(1);

/// The keys are in two regions.
fn key(number: u32) -> Key {
    Key {
        family: Family::new(["a", "b"][number as usize % 2], "n", Kind::Counter),
        id: number.to_string().into(),
    }
}

fn cache(bytes: usize, keys: u32) -> Cache {
    let mut cache = Cache::default();
    cache.limits = Limits { bytes, unread_changes: 1 };
    for region in 0..2 {
        cache.add_region(region, Arc::new(Region::create(region, 0).unwrap()));
        cache.add_family(region, key(region as u32).family);
    }
    cache.reset(NOW);
    (0..keys).for_each(|number| fill(&mut cache, number, 0));
    cache.advance(NOW, []);
    cache
}

fn fill(cache: &mut Cache, number: u32, count: i128) {
    cache.expect(&key(number));
    let fill = Fill { value: Value::Counter(Count(count)), since: NOW, through: NOW };
    cache.fill(&key(number), Some((fill, NOW)));
}

fn get(cache: &Cache, number: u32) -> Option<Value> {
    Some(cache.share(&Want { key: key(number), selector: Selector::Whole }, NOW)?.value)
}

#[test]
fn a_scan_meets_every_entry_that_stays_while_others_come_and_go() {
    for seed in 0..10 {
        let (mut cache, mut rng) = (cache(1 << 20, 2000), Rng::with_seed(seed));
        let (mut cursor, mut met, mut pieces) =
            (Some(Cursor::new(hence_lattice::Span::ALL)), BTreeSet::new(), 0);
        let mut staying: BTreeSet<_> = (0..2000).map(|number| key(number).tag()).collect();
        while let Some(from) = cursor {
            let (tags, next) = cache.scan(from);
            // A removal moves up the entries behind it, and insertions make the index double.
            cache.evict(&tags[tags.len().saturating_sub(3)..]);
            (0..400).for_each(|_| fill(&mut cache, rng.u32(2000..), 0));
            met.extend(tags);
            cursor = next;
            pieces += 1;
        }
        staying.retain(|&tag| cache.watches(tag));
        assert!(pieces > 10 && staying.len() > 1500, "{pieces} pieces, {} entries", staying.len());
        assert!(staying.is_subset(&met), "seed {seed}");
    }
}

#[test]
fn a_scan_of_a_span_meets_all_its_keys_and_few_others() {
    let cache = cache(1 << 30, 20_000);
    for shard in [2, 7, 22].into_iter().flat_map(|count| (0..count).map(move |index| Shard { index, count }))
    {
        let first = cache.scan(Cursor::new(shard.span()));
        let pieces = std::iter::successors(Some(first), |(_, next)| Some(cache.scan((*next)?)));
        let met = BTreeSet::from_iter(pieces.flat_map(|(tags, _)| tags));
        let own = BTreeSet::from_iter((0..20_000).map(|it| key(it).tag()).filter(|&tag| shard.contains(tag)));
        assert!(
            own.is_subset(&met) && met.len() < own.len() + 250,
            "{shard:?}: {} of {}",
            met.len(),
            own.len()
        );
    }
}

#[test]
fn memory_that_is_released_after_a_reset_has_no_new_rows_in_it_and_old_rows_do_not_return() {
    let mut cache = cache(1 << 30, 200_000);
    cache.reset(NOW);
    (100_000..250_000).for_each(|number| fill(&mut cache, number, 1));
    assert!(std::iter::from_fn(|| cache.release().then_some(())).count() > 100);
    assert!((0..100_000).all(|number| get(&cache, number).is_none()));
    assert!((100_000..250_000).all(|number| get(&cache, number) == Some(Value::Counter(Count(1)))));
}

#[test]
fn a_region_is_removed_a_few_rows_at_a_time() {
    let (mut cache, mut dropped) = (cache(1 << 30, 200_000), 0);
    while !cache.remove_region(0) {
        let tags = cache.take_dropped().len();
        assert!(tags < 20_000);
        dropped += tags;
    }
    assert_eq!((dropped, cache.keys(), cache.region_of(key(0).family)), (100_000, 100_000, None));
}

#[test]
fn a_lower_limit_takes_effect_a_few_rows_at_a_time() {
    let mut cache = cache(1 << 30, 400_000);
    cache.limits.bytes = 1 << 20;
    for _ in 0..100 {
        cache.advance(NOW, []);
        assert!(cache.take_dropped().len() < 50_000);
    }
    assert!(cache.bytes() <= 1 << 20);
}
