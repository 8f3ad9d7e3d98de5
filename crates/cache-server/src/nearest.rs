//! Which relays a cache server uses.

use wire::Address;
use wire::map::{Map, NodeId, Role};

/// Best first. A zone's caches are dealt out evenly to its relays. Their second choices are scattered,
/// so that a relay that fails does not double another's load, and every third choice is in another
/// zone, in case this one's relays are all cut off.
pub fn relays(map: &Map, server: NodeId) -> Vec<Address> {
    let is_near = |node| map.zone(node) == map.zone(server);
    let serving = map.with_role(Role::Relay).filter(|(node, _)| !map.nodes[node].draining);
    let (mut near, mut far): (Vec<_>, Vec<_>) = serving.partition(|&(node, _)| is_near(node));
    let turn = map.with_role(Role::Cache).filter(|&(node, _)| node < server && is_near(node)).count();
    let first = turn.checked_rem(near.len()).map(|place| near.remove(place));
    let scatter = |&(node, _): &(NodeId, Address)| lattice::Place::of(&format!("{server} {node}"));
    near.sort_by_cached_key(scatter);
    far.sort_by_cached_key(scatter);

    let (mut near, mut far) = (first.into_iter().chain(near), far.into_iter());
    let mut next = |place: usize| match place % 3 {
        2 => far.next().or_else(|| near.next()),
        _ => near.next().or_else(|| far.next()),
    };
    (0..).map_while(&mut next).map(|(_, address)| address).collect()
}
