//! Which relays an executor uses.

use std::cmp::Reverse;

use wire::Address;
use wire::map::{Map, NodeId, Role};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// This many from the agent's own zone, and as many from others for when that zone is cut off.
const OF_EACH: usize = 3;
/// Each relay that is in use takes in every record, so a small fleet does better on few of them.
/// But one relay is one thread, which has to keep up with its executors' misses.
const SHARING_A_RELAY: usize = 3;

/// Best first, beginning with the machine's hub if it has one.
pub fn for_slot(map: &Map, agent: NodeId, slot: u32) -> Vec<(NodeId, Address)> {
    let hub = map.address(agent, Role::Hub).map(|address| (agent, address));
    hub.into_iter().chain(relays(map, agent, slot)).collect()
}

/// Slots spread evenly over their zone's relays, and a relay that comes or goes changes the first
/// choice of only the slots that it takes or had (rendezvous hashing).
fn relays(map: &Map, agent: NodeId, slot: u32) -> Vec<(NodeId, Address)> {
    let zone = |node| map.nodes.get(&node).map(|node| &node.zone);
    let mut relays: Vec<(NodeId, Address)> = map.with_role(Role::Relay).collect();
    if relays.iter().all(|(_, address)| address.ip().is_loopback()) {
        // On one machine no relay is nearer than another.
        let first = (slot as usize / SHARING_A_RELAY).checked_rem(relays.len()).unwrap_or(0);
        relays.rotate_left(first);
        relays.sort_by_key(|(node, _)| map.nodes[node].draining);
        relays.truncate(2 * OF_EACH);
        return relays;
    }
    relays.sort_by_cached_key(|&(node, _)| {
        let draw = xxh3_64_with_seed(&node.to_le_bytes(), u64::from(slot));
        (map.nodes[&node].draining, Reverse(node == agent), draw)
    });
    let (near, far): (Vec<_>, Vec<_>) = relays.into_iter().partition(|&(node, _)| zone(node) == zone(agent));
    let mut chosen: Vec<_> = near.into_iter().take(OF_EACH).chain(far.into_iter().take(OF_EACH)).collect();
    chosen.sort_by_key(|(node, _)| map.nodes[node].draining);
    chosen
}
