//! Which relays a cache server uses.

use hence_subscription::Relays;
use hence_wire::Address;
use hence_wire::guest::is_guest;
use hence_wire::map::{Map, NodeId, Role};

/// The relays to use for each shard.
pub fn relays(map: &Map, server: NodeId) -> Vec<Relays> {
    let is_neighbour = |&(node, _): &(NodeId, Address)| node < server && map.zone(node) == map.zone(server);
    let turn = if is_guest(server) {
        server as usize
    } else {
        map.with_role(Role::Cache).filter(is_neighbour).count()
    };
    let all = ranked(map, server, turn, map.with_role(Role::Relay).collect());
    let of_shard = |nodes: Vec<NodeId>| {
        let own = nodes.into_iter().filter_map(|node| Some((node, map.address(node, Role::Relay)?)));
        let own = ranked(map, server, turn, own.collect());
        Relays { others: all.iter().copied().filter(|relay| !own.contains(relay)).collect(), own }
    };
    map.relays_by_shard().into_iter().map(of_shard).collect()
}

/// Best first. A zone's caches are dealt out evenly to its relays. Their second choices are scattered,
/// so that a relay that fails does not double another's load, and every third choice is in another
/// zone, in case this one's relays are all cut off.
fn ranked(map: &Map, server: NodeId, turn: usize, relays: Vec<(NodeId, Address)>) -> Vec<Address> {
    let is_near = |node| map.zone(node) == map.zone(server);
    let (mut near, mut far): (Vec<_>, Vec<_>) = relays.into_iter().partition(|&(node, _)| is_near(node));
    let first = turn.checked_rem(near.len()).map(|place| near.remove(place));
    let scatter = |&(node, _): &(NodeId, Address)| hence_lattice::Place::of(&format!("{server} {node}"));
    near.sort_by_cached_key(scatter);
    far.sort_by_cached_key(scatter);

    let (mut near, mut far) = (first.into_iter().chain(near), far.into_iter());
    let mut next = |place: usize| match place % 3 {
        2 => far.next().or_else(|| near.next()),
        _ => near.next().or_else(|| far.next()),
    };
    (0..).map_while(&mut next).map(|(_, address)| address).collect()
}
