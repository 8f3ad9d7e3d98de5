//! Serving nodes that come and go without a change of the map.
//!
//! A node with only a gateway, an agent and a cache holds nothing durable, so it joins as a **guest**. It picks an id at random, and
//! introduces itself to the controllers with each heartbeat. They keep it in memory for as long as they hear it, and tell other
//! roles the little that those need to know of guests.
//!
//! **No answer's correctness rests on who is known as a guest.** Barriers and revocations go by leases alone.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Address;
use crate::map::{Epoch, Map, Node, NodeId, Role};

/// The ids of the map's nodes are versions of the map, and lie below this.
pub const FIRST_GUEST: NodeId = 1 << 31;

/// Makes a guest's id of random bits.
pub fn guest_id(random: u64) -> NodeId {
    random as NodeId | FIRST_GUEST
}

pub fn is_guest(node: NodeId) -> bool {
    node >= FIRST_GUEST
}

/// What a guest says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduction {
    pub id: NodeId,
    pub node: Arc<Node>,
    /// How long its process has run. Of two with one name or address, the younger stays.
    pub age: Duration,
}

/// How many guests a controller knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    pub gateways: usize,
    /// Their gateways, agents and cache servers together.
    pub roles: usize,
}

/// What one role is told of guests. The lists are short however many there are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GuestSample {
    pub census: Census,
    /// A store's share of the gateways, a gateway's neighbours, or the gateways on an agent's machine.
    pub gateways: Vec<Address>,
    /// For a gateway that has no cache server of its own.
    pub caches: Vec<Address>,
    /// The gateways whose clocks a gateway asks for, guests or not, in order of preference.
    pub peers: Vec<crate::message::probe::Neighbour>,
}

impl Node {
    /// Whether it has only the roles that a guest may have.
    pub fn only_serves(&self) -> bool {
        !self.roles.is_empty() && self.roles.keys().all(|role| role.is_numerous())
    }

    pub fn shares_address(&self, other: &Node) -> bool {
        other.roles.values().any(|at| self.roles.values().any(|own| own == at))
    }
}

impl Map {
    /// A copy that lists these guests too, for looking nodes up. It must never be stored.
    pub fn with_guests<'a>(&self, guests: impl IntoIterator<Item = (NodeId, &'a Node)>) -> Map {
        let mut map = self.clone();
        map.nodes.extend(guests.into_iter().map(|(id, node)| (id, node.clone())));
        map
    }

    /// What a node of this name needs in order to join as a guest: the cluster's secret, its controllers, its ledgers, and any namesake.
    pub fn outline(&self, name: &str) -> Map {
        let is_needed = |node: &Node| node.name == name || node.roles.contains_key(&Role::Controller);
        let nodes = self.nodes.iter().filter(|(_, node)| is_needed(node));
        Map {
            level: self.level,
            version: self.version,
            ballot: self.ballot,
            ledgers: self
                .ledgers
                .iter()
                .map(|it| Epoch { number: it.number, members: it.members.clone(), ..Epoch::default() })
                .collect(),
            nodes: nodes.map(|(&id, node)| (id, node.clone())).collect(),
            ..Map::new(self.secret, self.settings.clone())
        }
    }
}
