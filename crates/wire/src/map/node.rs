//! A node's entry in the map: its roles, their addresses, and the machine that it is on.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

use serde::{Deserialize, Serialize};

use super::NodeId;
use crate::Address;

/// Tells the nodes that are lost together when a machine is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MachineId {
    At(IpAddr),
    /// The hash of the name that an operator has given it.
    Named(u64),
    /// A node that stands for a machine, as in a local cluster.
    Own(NodeId),
}

/// The first half of the IPv6 addresses that lead nowhere. See RFC 6666.
const DISCARD_PREFIX: u128 = 0x100 << 48;

/// An address of its own, at which nothing listens, for a role whose whereabouts are not known.
pub fn nowhere(node: NodeId, role: Role) -> Address {
    (Ipv6Addr::from_bits(DISCARD_PREFIX << 64 | u128::from(node)), 1 + role as u16).into()
}

pub(super) fn is_nowhere(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.to_bits() >> 64 == DISCARD_PREFIX)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Gateway,
    Relay,
    Ledger,
    Store,
    Controller,
    /// Starts and stops the executors of its machine.
    Agent,
    /// Writes the cache that the executors of its machine read. It goes with every agent.
    Cache,
}

/// A process. Each of its roles is a machine with a port of its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    /// Its failure domain.
    pub zone: String,
    pub dir: String,
    pub roles: BTreeMap<Role, Address>,
    /// Where a gateway takes calls.
    pub url: Option<String>,
    /// It is to hold no ranges and no ledgers: it is being drained, or is a spare.
    pub draining: bool,
    /// The controllers may set and clear `draining`, as disk use and load call for.
    pub spare: bool,
    /// Rises each time that its name goes to other addresses or another folder, to about the version of the map. Zero until then.
    #[serde(default)]
    pub tenure: u64,
    /// The address that stands for its machine, if the nodes there have different ones (rule 150).
    #[serde(default)]
    pub machine: Option<IpAddr>,
    /// The machine that it has been told it is on. Its address then says nothing of that.
    #[serde(default)]
    pub machine_name: Option<String>,
}

impl Node {
    /// The address at which its roles listen.
    pub fn ip(&self) -> Option<IpAddr> {
        self.roles.values().next().map(Address::ip)
    }

    /// Its machine, if it has been told which that is.
    pub fn named_machine(&self) -> Option<MachineId> {
        self.machine_name.as_deref().map(|name| MachineId::Named(hence_lattice::Place::of(name).0))
    }

    /// The machine whose gateways and executors count as its own.
    pub fn home(&self) -> Option<MachineId> {
        self.named_machine().or_else(|| self.ip().map(MachineId::At))
    }

    /// The address that it has in common with the other nodes of its machine.
    pub fn machine_ip(&self) -> Option<IpAddr> {
        self.machine.or_else(|| self.ip())
    }
}
