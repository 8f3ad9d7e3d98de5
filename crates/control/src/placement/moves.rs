//! Finishing and calling off moves.

use hence_wire::Space;
use hence_wire::map::{MIN_ZONES, Map, Move, NodeId, Range};

use super::store_reports::StoreReports;
use crate::imports;

/// Takes a range's moves as far as its stores' reports allow.
pub fn settle(range: &mut Range, seen: &StoreReports) {
    for joining in std::mem::take(&mut range.joining) {
        if is_called_off(joining, range, seen) {
            continue;
        }
        let informed = seen.store_report(joining.to).is_some_and(|store| store.map_version > joining.after);
        match seen.durable(joining.to, range) {
            // It counted on another move to keep the copies apart. It is chosen afresh.
            Some(_) if informed && !may_replace(seen.map, &range.replicas, joining.from, joining.to) => {}
            Some(durable) if informed => {
                range.replicas = swapped(&range.replicas, joining.from, joining.to);
                range.leaving.push(joining.from);
                range.handover = range.handover.max(durable);
            }
            // A full store copies nothing.
            None if seen.space(joining.to).is_some_and(Space::is_full) => {}
            _ => range.joining.push(joining),
        }
    }
    let outstayed =
        Some(range.handover + seen.map.settings.request_limit).max(imports::unsynced_record(seen.map));
    if range.replicas.iter().all(|&node| seen.durable(node, range) >= outstayed) {
        range.leaving.clear();
    }
}

fn is_called_off(joining: Move, range: &Range, seen: &StoreReports) -> bool {
    let is_back = || seen.durable(joining.from, range).is_some() && !seen.draining(joining.from);
    seen.gone(joining.to) || seen.draining(joining.to) || joining.is_for_absence && is_back()
}

/// Whether `to` would have a machine to itself in the place of `from`, and leave the replicas in enough zones.
pub fn may_replace(map: &Map, replicas: &[NodeId], from: NodeId, to: NodeId) -> bool {
    !map.shares_machine(to, &without(replicas, from)) && map.zones(&swapped(replicas, from, to)) >= MIN_ZONES
}

/// The replicas that stay when `from` goes.
pub fn without(replicas: &[NodeId], from: NodeId) -> Vec<NodeId> {
    replicas.iter().copied().filter(|&node| node != from).collect()
}

/// The replicas, with `to` in the place of `from`.
pub fn swapped(replicas: &[NodeId], from: NodeId, to: NodeId) -> Vec<NodeId> {
    replicas.iter().map(|&node| if node == from { to } else { node }).collect()
}

/// The replicas, once the moves under way have finished.
pub fn planned(range: &Range) -> Vec<NodeId> {
    range
        .joining
        .iter()
        .fold(range.replicas.clone(), |nodes, joining| swapped(&nodes, joining.from, joining.to))
}
