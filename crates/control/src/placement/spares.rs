//! Bringing in spare stores, and draining them again.

use wire::map::NodeId;

use super::census::Census;
use super::{COPIES, LEAST_ZONES};

/// The parts of their limits that stores use on average. The gap keeps a spare from coming and going.
const CROWDED: f64 = 0.75;
const ROOMY: f64 = 0.4;

/// The spares whose `draining` is to change. Nothing changes while ranges are on the move.
pub fn to_toggle(census: &Census) -> Vec<NodeId> {
    let map = census.map;
    if map.ranges.iter().any(|range| !range.joining.is_empty()) {
        return Vec::new();
    }
    let usages = map.ranges.iter().map(|range| census.usage(range));
    let (bytes, operations) = usages.fold((0.0, 0.0), |sum, usage| (sum.0 + usage.0, sum.1 + usage.1));
    let stores_worth = COPIES as f64
        * (bytes / map.settings.store_disk_bytes as f64)
            .max(operations / f64::from(map.settings.store_operations));
    let suffices = |stores: &[NodeId], use_at_most: f64| {
        stores.len() >= COPIES
            && census.zones(stores) >= LEAST_ZONES
            && stores_worth <= use_at_most * stores.len() as f64
    };
    let crowd = |stores: &[NodeId], node| {
        stores.iter().filter(|&&other| census.zone(other) == census.zone(node)).count()
    };

    let spares = census.all().filter(|&node| map.nodes[&node].spare && census.up(node));
    let (mut idle, serving): (Vec<NodeId>, Vec<NodeId>) = spares.partition(|&node| census.draining(node));
    let mut stores: Vec<NodeId> =
        census.all().filter(|&node| !census.gone(node) && !census.draining(node)).collect();
    let mut toggled = Vec::new();
    while !suffices(&stores, CROWDED)
        && let Some(at) = (0..idle.len()).min_by_key(|&at| crowd(&stores, idle[at]))
    {
        stores.push(idle[at]);
        toggled.push(idle.remove(at));
    }

    // A replica that is down or not whole reports no usage, and that is no reason to shrink.
    let settled = map.ranges.iter().all(|range| {
        range.replicas.iter().all(|&node| !census.draining(node) && census.durable(node, range).is_some())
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
