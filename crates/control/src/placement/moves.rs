//! Finishing and calling off moves.

use wire::Space;
use wire::map::{NodeId, Range};

use super::LEAST_ZONES;
use super::sightings::Sightings;

/// Takes a range's moves as far as its stores' reports allow.
pub fn settle(range: &mut Range, seen: &Sightings) {
    range.joining.retain(|joining| !seen.gone(joining.to) && !seen.draining(joining.to));
    for joining in std::mem::take(&mut range.joining) {
        let informed = seen.sighting(joining.to).is_some_and(|store| store.map_version > joining.after);
        let replicas = swapped(&range.replicas, joining.from, joining.to);
        match seen.durable(joining.to, range) {
            // It counted on another move to keep the copies apart. It is chosen afresh.
            Some(_) if informed && seen.map.zones(&replicas) < LEAST_ZONES => {}
            Some(durable) if informed => {
                range.replicas = replicas;
                range.leaving.push(joining.from);
                range.handover = range.handover.max(durable);
            }
            // A full store copies nothing.
            None if seen.space(joining.to).is_some_and(Space::is_full) => {}
            _ => range.joining.push(joining),
        }
    }
    let outstayed = Some(range.handover + seen.map.settings.request_limit);
    if range.replicas.iter().all(|&node| seen.durable(node, range) >= outstayed) {
        range.leaving.clear();
    }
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
