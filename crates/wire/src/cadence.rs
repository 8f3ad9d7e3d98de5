//! How often nodes speak to the controllers when they have nothing new to say.
//!
//! Every controller hears every node, so at fixed periods its load would grow with the fleet. The
//! roles that come with each executor machine therefore speak less often as they grow in number.
//! Both ends work the periods out from their maps, and allow for the two maps to differ.

use std::time::Duration;

use crate::map::{Map, Role};

/// That of storage, relays and controllers at any size, and of all roles in a small cluster.
pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// A controller hears about this many of the numerous roles in each `HEARTBEAT`.
const HEARD_IN_A_HEARTBEAT: usize = 80;
const LONGEST_HEARTBEAT: Duration = Duration::from_secs(2);
/// A controller is asked for a lease about this often.
const BETWEEN_RENEWALS: Duration = Duration::from_micros(1600);
/// However many gateways there are, a lease survives a few renewals that are lost or late.
const RENEWALS_A_LEASE: u32 = 4;

impl Role {
    /// Whether a fleet may have one on every executor machine. These know nothing of ledgers or ranges.
    pub fn is_numerous(self) -> bool {
        matches!(self, Role::Gateway | Role::Agent | Role::Hub)
    }
}

impl Map {
    /// The time between a role's heartbeats.
    pub fn heartbeat(&self, role: Role) -> Duration {
        if !role.is_numerous() {
            return HEARTBEAT;
        }
        let roles = self.nodes.values().flat_map(|node| node.roles.keys());
        let shifts = roles.filter(|role| role.is_numerous()).count().div_ceil(HEARD_IN_A_HEARTBEAT);
        (HEARTBEAT * shifts as u32).clamp(HEARTBEAT, LONGEST_HEARTBEAT)
    }

    /// The least time between a gateway's renewals with one controller.
    pub fn shortest_renewal(&self) -> Duration {
        let gateways = self.with_role(Role::Gateway).count() as u32;
        (BETWEEN_RENEWALS * gateways).min(self.settings.lease / RENEWALS_A_LEASE)
    }
}
