//! How often nodes speak to the controllers when they have nothing new to say.
//!
//! Every controller hears every node, so at fixed periods its load would grow with the fleet. Roles
//! therefore speak less often as they grow in number, above all those on every executor machine.
//! Both ends work the periods out from their maps, and allow for the two maps to differ.

use std::time::Duration;

use crate::map::{Map, Role};

/// That of controllers at any size, and of all roles in a small cluster.
pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// In each `HEARTBEAT` a controller hears about this many numerous roles, and as many others.
const HEARD_IN_A_HEARTBEAT: usize = 32;
const LONGEST_OF_NUMEROUS: Duration = Duration::from_secs(2);
/// Repairs and trimming go by what storage last said, so that must be fresh.
const LONGEST_OF_OTHERS: Duration = Duration::from_millis(500);
/// A controller is asked for a lease about this often in a tick, which is the operator's choice
/// between freshness and messages.
const RENEWALS_A_TICK: f64 = 2.5;
/// However many gateways there are, a lease survives a renewal that is lost or late.
const RENEWALS_A_LEASE: u32 = 3;

impl Role {
    /// Whether a fleet may have one on every executor machine. These know nothing of ledgers or ranges.
    pub fn is_numerous(self) -> bool {
        matches!(self, Role::Gateway | Role::Agent | Role::Cache)
    }
}

impl Map {
    /// Whether a gateway treats calls alike under both maps. Operators' commands wait until gateways have any other change.
    pub fn serves_as(&self, other: &Map) -> bool {
        (&self.apps, &self.settings, &self.starts, self.council())
            == (&other.apps, &other.settings, &other.starts, other.council())
    }

    /// The time between a role's heartbeats.
    pub fn heartbeat(&self, role: Role) -> Duration {
        let longest = match role {
            Role::Controller => HEARTBEAT,
            _ if role.is_numerous() => LONGEST_OF_NUMEROUS,
            _ => LONGEST_OF_OTHERS,
        };
        let roles = self.nodes.values().flat_map(|node| node.roles.keys());
        let alike = roles.filter(|other| other.is_numerous() == role.is_numerous()).count();
        (HEARTBEAT * alike.div_ceil(HEARD_IN_A_HEARTBEAT) as u32).clamp(HEARTBEAT, longest)
    }

    /// The least time between a gateway's renewals with one controller.
    pub fn shortest_renewal(&self) -> Duration {
        let gateways = self.with_role(Role::Gateway).count() as u32;
        (self.settings.tick * gateways).div_f64(RENEWALS_A_TICK).min(self.settings.lease / RENEWALS_A_LEASE)
    }
}
