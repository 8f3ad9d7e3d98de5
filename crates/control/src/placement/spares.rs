//! Bringing in spare stores, and draining them again.

use wire::map::NodeId;

use super::sightings::Sightings;
use super::{COPIES, LEAST_ZONES};

/// The parts of their limits that stores use on average. The gap keeps a spare from coming and going.
const CROWDED: f64 = 0.75;
const ROOMY: f64 = 0.4;

/// The spares whose `draining` is to change. Nothing changes while ranges are on the move.
pub fn to_toggle(seen: &Sightings) -> Vec<NodeId> {
    let map = seen.map;
    if map.ranges.iter().any(|range| !range.joining.is_empty()) {
        return Vec::new();
    }
    let usages = map.ranges.iter().map(|range| seen.usage(range));
    let (bytes, operations) = usages.fold((0.0, 0.0), |sum, usage| (sum.0 + usage.0, sum.1 + usage.1));
    let stores_worth = COPIES as f64
        * (bytes / map.settings.store_disk_bytes as f64)
            .max(operations / f64::from(map.settings.store_operations));
    let suffices = |stores: &[NodeId], use_at_most: f64| {
        stores.len() >= COPIES
            && seen.map.zones(stores) >= LEAST_ZONES
            && stores_worth <= use_at_most * stores.len() as f64
    };
    let crowd = |stores: &[NodeId], node| {
        stores.iter().filter(|&&other| seen.map.zone(other) == seen.map.zone(node)).count()
    };

    let spares = seen.all().filter(|&node| map.nodes[&node].spare && seen.up(node));
    let (mut idle, serving): (Vec<NodeId>, Vec<NodeId>) = spares.partition(|&node| seen.draining(node));
    let mut stores: Vec<NodeId> =
        seen.all().filter(|&node| !seen.gone(node) && !seen.draining(node)).collect();
    let mut toggled = Vec::new();
    while !suffices(&stores, CROWDED)
        && let Some(at) = (0..idle.len()).min_by_key(|&at| crowd(&stores, idle[at]))
    {
        stores.push(idle[at]);
        toggled.push(idle.remove(at));
    }

    // A replica that is down or not whole reports no usage, and that is no reason to shrink.
    let settled = map.ranges.iter().all(|range| {
        range.replicas.iter().all(|&node| !seen.draining(node) && seen.durable(node, range).is_some())
    });
    if settled
        && toggled.is_empty()
        && let Some(node) = serving.into_iter().max_by_key(|&node| crowd(&stores, node))
    {
        stores.retain(|&other| other != node);
        toggled.extend(suffices(&stores, ROOMY).then_some(node));
    }
    toggled
}
