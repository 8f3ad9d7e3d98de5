//! Where ranges begin and end.

use std::collections::BTreeMap;

use hence_lattice::{Place, Span};
use hence_wire::map::{MAX_RANGES, NodeId, Range};

use super::cost::Demand;
use super::store_reports::StoreReports;
use super::{COPIES, MIN_ZONES};

/// Each store holds about this many ranges at least, so that its load can change by small steps.
const RANGES_A_STORE: usize = 4;
/// In a cluster that is scattered it holds this many, so that as many stores can make up for its loss.
const SCATTERED_RANGES_A_STORE: usize = 12;
/// One hot key cannot be split, so splitting for load stops at this many.
const HOT_RANGES_A_STORE: usize = 64;

/// Whether each store should share its ranges with many others. With two stores to a zone or fewer, all
/// of a lost store's ranges go to one, and more sources would not help it.
fn is_scattered(seen: &StoreReports) -> bool {
    seen.groups() > 2
}

fn ranges_a_store(seen: &StoreReports) -> usize {
    if is_scattered(seen) { SCATTERED_RANGES_A_STORE } else { RANGES_A_STORE }
}

/// A new cluster's ranges, or none if it has too few stores yet.
///
/// In a scattered cluster, each range goes to the stores that share the fewest so far. A small one has
/// as few distinct sets of replicas as it can, which saves the ledgers work.
pub fn found(seen: &StoreReports) -> Vec<Range> {
    let expected = |node| !seen.up(node) && !seen.gone(node) && !seen.draining(node);
    let lacks_stores = seen.map.restoring.is_some_and(|restoring| seen.fit.len() < restoring.stores);
    if !seen.map.is_spread(&seen.fit) || seen.all().any(expected) || lacks_stores {
        return Vec::new();
    }
    let mut held: Vec<(usize, NodeId)> = seen.fit.iter().map(|&node| (0, node)).collect();
    let mut shared: BTreeMap<(NodeId, NodeId), usize> = BTreeMap::new();
    let mut choose = |_| {
        let mut set: Vec<NodeId> = Vec::new();
        while set.len() < COPIES {
            let crowd =
                |node| set.iter().filter(|&&other| seen.map.zone(other) == seen.map.zone(node)).count();
            let overlap = |node| set.iter().filter_map(|&other| shared.get(&(node, other))).sum::<usize>();
            let others = held.iter_mut().filter(|(_, node)| seen.map.may_choose(*node, &set, &seen.fit));
            let (count, node) = others
                .min_by_key(|(count, node)| (crowd(*node), *count, overlap(*node), *node))
                .expect("there are enough stores");
            *count += 1;
            set.push(*node);
        }
        for &one in set.iter().filter(|_| is_scattered(seen)) {
            set.iter().for_each(|&other| *shared.entry((one, other)).or_default() += 1);
        }
        set.sort_unstable();
        set
    };
    let wanted = MAX_RANGES.min(ranges_a_store(seen) * seen.groups());
    let mut sets: Vec<Vec<NodeId>> = (0..wanted).map(&mut choose).collect();
    sets.sort();

    let count = sets.len() as u128;
    let edge = |index: u128| (index << 64) / count;
    let span = |index| Span { first: Place(edge(index) as u64), last: Place((edge(index + 1) - 1) as u64) };
    (0..).zip(sets).map(|(index, replicas)| Range::new(span(index), replicas)).collect()
}

/// The spares to bring in, if a new cluster has too few other stores: each adds a machine or a zone that it lacks.
pub fn spares_to_found_with(seen: &StoreReports) -> Vec<NodeId> {
    let map = seen.map;
    let mut stores: Vec<NodeId> =
        seen.all().filter(|&node| !seen.gone(node) && !seen.draining(node)).collect();
    let others = stores.len();
    let spread = |nodes: &[NodeId]| (map.zones(nodes).min(MIN_ZONES), map.machines(nodes).min(COPIES));
    for spare in seen.all().filter(|&node| map.nodes[&node].spare && seen.draining(node) && seen.up(node)) {
        if spread(&[&stores[..], &[spare]].concat()) > spread(&stores) {
            stores.push(spare);
        }
    }
    stores.split_off(others)
}

/// Halves the ranges that are too wide, large or hot, while the map has room. No data moves. Returns whether there were any.
pub fn split(ranges: &mut Vec<Range>, seen: &StoreReports) -> bool {
    let settings = &seen.map.settings;
    let before = ranges.len();
    let mut room = MAX_RANGES.saturating_sub(before);
    for mut range in std::mem::take(ranges) {
        // The part of one store's fair share that this range is.
        let part = range.span.fraction() * seen.groups() as f64;
        let Demand { bytes, operations, .. } = seen.demand(&range);
        let wide = part * ranges_a_store(seen) as f64 > 1.5;
        // Stores reckon a range's bytes from its width, so one huge key does not split it for ever.
        let large = bytes > settings.range_bytes as f64;
        let hot = operations * RANGES_A_STORE as f64 > f64::from(settings.store_operations)
            && part * HOT_RANGES_A_STORE as f64 > 1.5;
        let may_split = room > 0 && range.joining.is_empty() && range.span.first < range.span.last;
        if (wide || large || hot) && may_split {
            room -= 1;
            let middle = range.span.first.0.midpoint(range.span.last.0);
            ranges.push(Range { span: Span { last: Place(middle), ..range.span }, ..range.clone() });
            range.span.first = Place(middle + 1);
        }
        ranges.push(range);
    }
    ranges.len() > before
}
