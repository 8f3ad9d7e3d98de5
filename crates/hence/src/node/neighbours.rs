//! Which other nodes are on this node's machine (rule 150).
//!
//! A node that listens at one of this machine's addresses can be nowhere else. Ids that the system gives out would not
//! do: clones of an image share `/etc/machine-id`, and the id of a boot changes while nodes are down.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hence_wire::map::{Map, Node, NodeId};

/// The addresses of this machine's interfaces. Those of the loopback interface are left out, as each stands for a machine.
pub fn own_addresses() -> BTreeSet<IpAddr> {
    let (mut addresses, mut list) = (BTreeSet::new(), std::ptr::null_mut());
    // SAFETY: the list is read only if it was made, and before it is freed. Each address is of the family that it names.
    unsafe {
        if libc::getifaddrs(&mut list) != 0 {
            tracing::warn!("cannot list this machine's addresses: {}", std::io::Error::last_os_error());
            return addresses;
        }
        let interfaces = std::iter::successors(list.as_ref(), |interface| interface.ifa_next.as_ref());
        for interface in interfaces.filter(|it| it.ifa_flags & libc::IFF_LOOPBACK as u32 == 0) {
            let address = interface.ifa_addr;
            addresses.extend(match address.as_ref().map(|address| address.sa_family.into()) {
                Some(libc::AF_INET) => {
                    Some(IpAddr::from((*address.cast::<libc::sockaddr_in>()).sin_addr.s_addr.to_ne_bytes()))
                }
                Some(libc::AF_INET6) => {
                    Some((*address.cast::<libc::sockaddr_in6>()).sin6_addr.s6_addr.into())
                }
                _ => None,
            });
        }
        libc::freeifaddrs(list);
    }
    addresses
}

/// Has one address stand for the machine of a node and of all others at its `addresses`. Says if the map has changed.
pub fn mark(map: &mut Map, id: NodeId, addresses: &BTreeSet<IpAddr>) -> bool {
    let node = &map.nodes[&id];
    let (own, marked) = (node.ip(), node.machine_ip());
    let is_local = |ip: Option<IpAddr>| ip.is_some_and(|ip| addresses.contains(&ip));
    let is_here = |ip| ip == own || (is_local(own) && is_local(ip));
    // A mark that still holds is kept, so that a restart needs no registry.
    let machine = if is_here(marked) { marked } else { own };
    // If that address has come from another machine, the nodes that it left there need a mark of their own.
    let is_left = |other: &Node| !is_here(other.ip()) && other.machine_ip() == machine;
    let former = map.nodes.values().find(|other| is_left(other)).and_then(Node::ip);
    let mut has_changed = false;
    for other in map.nodes.values_mut() {
        if is_left(other) {
            (other.machine, has_changed) = (former, true);
        } else if is_here(other.ip()) && other.machine_ip() != machine {
            (other.machine, has_changed) = (machine, true);
        }
    }
    has_changed
}

#[cfg(test)]
mod tests {
    use hence_wire::map::Role;

    use super::*;

    fn ip(last: u8) -> IpAddr {
        IpAddr::from([10, 0, 0, last])
    }

    /// Each is at the address that ends in its id.
    fn stores(count: u8) -> Map {
        let store = |last| Node {
            name: format!("s{last}"),
            zone: "z".into(),
            roles: [(Role::Store, (ip(last), 1).into())].into(),
            ..Node::default()
        };
        hence_control::found([0; 32], Default::default(), 1, (1..=count).map(store).collect())
    }

    #[test]
    fn an_address_that_floats_to_another_machine_does_not_make_one_of_the_two() {
        let mut map = stores(6);
        mark(&mut map, 1, &[ip(1), ip(2), ip(3)].into());
        mark(&mut map, 1, &[ip(1), ip(4)].into());
        assert_eq!([&[1, 4][..], &[2, 3], &[1, 2, 3, 4]].map(|nodes| map.machines(nodes)), [1, 1, 2]);
        assert!(!mark(&mut map, 3, &[ip(2), ip(3)].into()));
    }

    #[test]
    fn a_mark_outlasts_a_restart_but_not_a_move() {
        let mut map = stores(4);
        let (shared, bridge) = ([ip(1), ip(2), ip(9)].into(), ip(9));
        assert!(mark(&mut map, 2, &shared));
        assert!(!mark(&mut map, 1, &shared) && !mark(&mut map, 3, &[ip(3), bridge].into()));
        assert_eq!((map.machines(&[1, 2]), map.machines(&[1, 2, 3])), (1, 2));

        let mut trial = map.clone();
        trial.nodes.remove(&4);
        assert_eq!(trial.machines(&[1, 2, 3]), 3, "with too few machines, each address stands for one");

        assert!(mark(&mut map, 1, &[ip(1)].into()));
        assert_eq!(map.machines(&[1, 2, 3]), 3);
    }
}
