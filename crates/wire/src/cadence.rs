//! How often nodes speak to the controllers when they have nothing new to say.
//!
//! Every controller hears every node, so at fixed periods its load would grow with the fleet. Roles
//! therefore speak less often as they grow in number, above all those on every executor machine.
//! Both ends work the periods out from their maps and their counts of guests, and allow for those to differ.

use std::time::Duration;

use crate::Address;
use crate::guest::Census;
use crate::map::{Map, NodeId, Role};

/// That of controllers at any size, and of all roles in a small cluster.
pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// A role that has missed this many heartbeats is down.
pub const MISSED: u32 = 4;
/// In each `HEARTBEAT` a controller hears about this many numerous roles, and as many others.
const HEARD_IN_A_HEARTBEAT: usize = 32;
const MAX_OF_NUMEROUS: Duration = Duration::from_secs(2);
/// Repairs and trimming go by what storage last said, so that must be fresh.
const MAX_OF_OTHERS: Duration = Duration::from_millis(500);
/// A controller is asked for a lease about this often in a tick, which is the operator's choice
/// between freshness and messages.
const RENEWALS_A_TICK: f64 = 2.5;
/// However many gateways there are, a lease survives a renewal that is lost or late.
const MIN_RENEWALS_A_LEASE: u32 = 3;
/// With few, it outlasts several, and a barrier whose own messages are lost waits for two.
const MAX_RENEWALS_A_LEASE: u32 = 10;

impl Role {
    /// Whether its machine's clocks have a vote on the date.
    pub fn keeps_the_date(self) -> bool {
        matches!(self, Role::Controller | Role::Ledger | Role::Store)
    }

    /// Whether a fleet may have one on every executor machine. These know nothing of ledgers or ranges.
    pub fn is_numerous(self) -> bool {
        matches!(self, Role::Gateway | Role::Agent | Role::Cache)
    }
}

impl Map {
    /// Whether a gateway treats calls alike under both maps. Operators' commands wait until gateways have any other change.
    pub fn serves_as(&self, other: &Map) -> bool {
        (&self.apps, &self.settings, &self.starts, self.council(), self.level)
            == (&other.apps, &other.settings, &other.starts, other.council(), other.level)
    }

    /// The time between a role's heartbeats.
    pub fn heartbeat(&self, role: Role, guests: Census) -> Duration {
        let longest = match role {
            Role::Controller => HEARTBEAT,
            _ if role.is_numerous() => MAX_OF_NUMEROUS,
            _ => MAX_OF_OTHERS,
        };
        let roles = self.nodes.values().flat_map(|node| node.roles.keys());
        let alike = roles.filter(|other| other.is_numerous() == role.is_numerous()).count()
            + if role.is_numerous() { guests.roles } else { 0 };
        (HEARTBEAT * alike.div_ceil(HEARD_IN_A_HEARTBEAT) as u32).clamp(HEARTBEAT, longest)
    }

    /// How many gateways the cluster has.
    pub fn gateways(&self, guests: Census) -> usize {
        self.with_role(Role::Gateway).count() + guests.gateways
    }

    /// The time between a gateway's renewals with one controller.
    pub fn renewal(&self, guests: Census) -> Duration {
        let (gateways, lease) = (self.gateways(guests) as u32, self.settings.lease);
        let fair = (self.settings.tick * gateways).div_f64(RENEWALS_A_TICK);
        fair.clamp(lease / MAX_RENEWALS_A_LEASE, lease / MIN_RENEWALS_A_LEASE)
    }

    /// The gateway whose renewals carry all that a node's numerous roles regularly tell the controllers. There is one from
    /// the size at which heartbeats begin to stretch.
    pub fn carrier(&self, node: NodeId, guests: Census) -> Option<Address> {
        self.address(node, Role::Gateway)
            .filter(|_| self.heartbeat(Role::Gateway, guests) > self.renewal(guests).max(HEARTBEAT))
    }
}
