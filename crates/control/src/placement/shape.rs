//! Where ranges begin and end.

use lattice::{Place, Span};
use wire::map::{NodeId, Range};

use super::cost::Demand;
use super::sightings::Sightings;
use super::{COPIES, LEAST_ZONES};

/// Each store holds about this many ranges at least, so that its load can change by small steps.
const RANGES_A_STORE: usize = 4;
/// One hot key cannot be split, so splitting for load stops at this many.
const HOT_RANGES_A_STORE: usize = 64;

/// A new cluster's ranges, or none if it has too few stores yet.
///
/// Stores fall into as few distinct sets of replicas as they can. Then three failures at once are
/// unlikely to be one set, and each store follows one unbroken span.
pub fn found(seen: &Sightings) -> Vec<Range> {
    let expected = |node| !seen.up(node) && !seen.gone(node) && !seen.draining(node);
    if seen.fit.len() < COPIES || seen.map.zones(&seen.fit) < LEAST_ZONES || seen.all().any(expected) {
        return Vec::new();
    }
    let mut held: Vec<(usize, NodeId)> = seen.fit.iter().map(|&node| (0, node)).collect();
    let mut choose = |_| {
        let mut set: Vec<NodeId> = Vec::new();
        while set.len() < COPIES {
            let crowd =
                |node| set.iter().filter(|&&other| seen.map.zone(other) == seen.map.zone(node)).count();
            let others = held.iter_mut().filter(|(_, node)| !set.contains(node));
            let (count, node) = others
                .min_by_key(|(count, node)| (crowd(*node), *count, *node))
                .expect("there are enough stores");
            *count += 1;
            set.push(*node);
        }
        set.sort_unstable();
        set
    };
    let mut sets: Vec<Vec<NodeId>> = (0..RANGES_A_STORE * seen.groups()).map(&mut choose).collect();
    sets.sort();

    let count = sets.len() as u128;
    let edge = |index: u128| (index << 64) / count;
    let span = |index| Span { first: Place(edge(index) as u64), last: Place((edge(index + 1) - 1) as u64) };
    (0..).zip(sets).map(|(index, replicas)| Range::new(span(index), replicas)).collect()
}

/// The spares to bring in, if a new cluster has too few other stores. Those that it can do without
/// are let go again later.
pub fn spares_to_found_with(seen: &Sightings) -> Vec<NodeId> {
    let others: Vec<NodeId> = seen.all().filter(|&node| !seen.gone(node) && !seen.draining(node)).collect();
    let are_enough = others.len() >= COPIES && seen.map.zones(&others) >= LEAST_ZONES;
    let is_standby = |node: NodeId| seen.map.nodes[&node].spare && seen.draining(node) && seen.up(node);
    seen.all().filter(|&node| !are_enough && is_standby(node)).collect()
}

/// Halves the ranges that are too wide, large or hot. No data moves. Returns whether there were any.
pub fn split(ranges: &mut Vec<Range>, seen: &Sightings) -> bool {
    let settings = &seen.map.settings;
    let before = ranges.len();
    for mut range in std::mem::take(ranges) {
        // The part of one store's fair share that this range is.
        let part = range.span.fraction() * seen.groups() as f64;
        let Demand { bytes, operations, .. } = seen.demand(&range);
        let wide = part * RANGES_A_STORE as f64 > 1.5;
        // Stores reckon a range's bytes from its width, so one huge key does not split it for ever.
        let large = bytes > settings.range_bytes as f64;
        let hot = operations * RANGES_A_STORE as f64 > f64::from(settings.store_operations)
            && part * HOT_RANGES_A_STORE as f64 > 1.5;
        if (wide || large || hot) && range.joining.is_empty() && range.span.first < range.span.last {
            let middle = range.span.first.0.midpoint(range.span.last.0);
            ranges.push(Range { span: Span { last: Place(middle), ..range.span }, ..range.clone() });
            range.span.first = Place(middle + 1);
        }
        ranges.push(range);
    }
    ranges.len() > before
}
