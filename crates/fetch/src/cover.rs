//! Asks fewer stores for one read, by preferring replicas that hold several of its ranges: greedy set cover.
//!
//! Among very many stores, nearly every key of a page has one to itself, and those packets are most of a store's work. With three
//! replicas to choose from, more keys can share one. That may be in another zone, so a smaller cluster keeps to its own.

use hence_lattice::Place;
use hence_wire::map::{NodeId, Range};

use crate::Site;

const MIN_STORES: usize = 96;
/// A read of more ranges than this has several at most stores anyway.
const MAX_RANGES: usize = u64::BITS as usize;

/// The stores that are preferred for some ranges, each of which goes by its first place.
#[derive(Default)]
pub struct Preferred(Vec<(Place, NodeId)>);

impl Preferred {
    pub fn includes(&self, range: &Range, store: NodeId) -> bool {
        self.0.contains(&(range.span.first, store))
    }
}

/// Chooses among so many `stores` for a read of these places.
pub fn choose(
    places: impl Iterator<Item = Place>,
    site: Site,
    stores: usize,
    is_sound: impl Fn(NodeId) -> bool,
) -> Preferred {
    if stores < MIN_STORES {
        return Preferred::default();
    }
    let mut ranges = Vec::from_iter(places.filter_map(|place| Range::containing(place, site.ranges)));
    ranges.sort_unstable_by_key(|range| range.span.first);
    ranges.dedup_by_key(|range| range.span.first);
    if ranges.len() > MAX_RANGES {
        return Preferred::default();
    }
    cover(&ranges, is_sound, |store| site.map.zone(store) == site.map.zone(site.node))
}

fn cover(
    ranges: &[&Range],
    is_sound: impl Fn(NodeId) -> bool,
    is_near: impl Fn(NodeId) -> bool,
) -> Preferred {
    let copies = ranges
        .iter()
        .zip(0..)
        .flat_map(|(range, bit)| range.replicas.iter().map(move |&it| (it, 1_u64 << bit)));
    let mut copies = Vec::from_iter(copies);
    copies.sort_unstable();
    // Each store that holds several, with a bit for each of those that has no store yet.
    let held = copies.chunk_by(|a, b| a.0 == b.0).filter(|its| its.len() > 1 && is_sound(its[0].0));
    let mut stores = Vec::from_iter(held.map(|its| (its[0].0, its.iter().fold(0, |bits, it| bits | it.1))));
    let mut preferred = Vec::new();
    while let Some(&(store, taken)) =
        stores.iter().max_by_key(|&&(store, bits)| (bits.count_ones(), is_near(store)))
    {
        let its = ranges.iter().zip(0..).filter(|(_, bit)| taken >> bit & 1 == 1);
        preferred.extend(its.map(|(range, _)| (range.span.first, store)));
        stores.iter_mut().for_each(|(_, bits)| *bits &= !taken);
        stores.retain(|(_, bits)| bits.count_ones() > 1);
    }
    Preferred(preferred)
}

#[cfg(test)]
mod tests {
    use hence_lattice::Span;

    use super::*;

    fn chosen(replicas: &[[NodeId; 3]], unsound: NodeId, near: NodeId) -> Vec<Option<NodeId>> {
        let range =
            |(at, its): (u64, &[_; 3])| Range::new(Span { first: Place(at), last: Place(at) }, its.into());
        let ranges = Vec::from_iter((0..).zip(replicas).map(range));
        let preferred = cover(&Vec::from_iter(&ranges), |store| store != unsound, |store| store == near);
        ranges
            .iter()
            .map(|range| range.replicas.iter().copied().find(|&it| preferred.includes(range, it)))
            .collect()
    }

    #[test]
    fn a_store_is_preferred_only_if_it_is_sound_and_saves_a_get() {
        let replicas = [[1, 2, 3], [1, 4, 5], [1, 4, 6], [6, 7, 8], [9, 10, 11]];
        assert_eq!(chosen(&replicas, 0, 0), [Some(1), Some(1), Some(1), None, None]);
        assert_eq!(chosen(&replicas, 1, 4), [None, Some(4), Some(4), None, None]);
        assert_eq!(chosen(&replicas, 1, 6), [None, None, Some(6), Some(6), None]);
    }
}
