//! Whom a gateway asks for its lease, and how long that lasts.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::guest::Census;
use crate::level::Since;
use crate::map::{Map, Role};
use crate::{Address, Settings};

/// With more gateways than this, barriers' rounds cost more than they save. See journal/brokered-leases.md.
const MAX_DIRECT_GATEWAYS: usize = 128;
/// Each broker costs every controller 40 packets a second, however many gateways it has.
const MAX_BROKERS: usize = 48;

/// How gateways renew their leases, and so how barriers reach them. Each way is safe beside any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leasing {
    /// `Direct` up to 128 gateways, and `Brokered` beyond.
    #[default]
    Auto,
    /// With every controller. Barriers are hurried by rounds.
    Direct,
    /// Through a relay, for just under half as long. Each renewal carries the gateway's floor.
    Brokered,
    // Off by default. Barriers then take the same time whether or not machines die, but that is the time which
    // `Brokered` takes only after a death. Turn it on to test clients against that. See journal/brokered-leases.md.
    /// The same, but a barrier waits until every earlier lease has run out.
    Aged,
}

impl Settings {
    /// The usual length of a lease that comes through a broker. A barrier waits a quarter longer for a gateway that has died.
    pub fn brokered_lease(&self) -> Duration {
        self.lease * 9 / 20
    }

    /// The length of the lease that a broker gets, and passes on, for a gateway that has asked for this one.
    pub fn lease_for(&self, Since(wanted): Since<2, Duration>) -> Duration {
        wanted.clamp(self.brokered_lease(), self.lease)
    }

    /// The time between a broker's renewals.
    pub fn broker_period(&self) -> Duration {
        self.lease / 20
    }
}

/// How long the giver of a lease waits for it to run out, in case its own clock is the faster.
pub fn outlasting(lease: Duration) -> Duration {
    lease * 5 / 4
}

impl Map {
    /// Whether gateways should renew through brokers.
    pub fn has_brokers(&self, guests: Census) -> bool {
        let is_wanted = match self.settings.leasing {
            Leasing::Auto => self.gateways(guests) > MAX_DIRECT_GATEWAYS,
            Leasing::Direct => false,
            Leasing::Brokered | Leasing::Aged => true,
        };
        is_wanted && self.with_role(Role::Relay).next().is_some()
    }

    /// The relays that are brokers, by zone: the oldest of each, leaving those that drain to the last.
    pub fn brokers(&self) -> BTreeMap<&str, Vec<Address>> {
        let mut relays = Vec::from_iter(self.with_role(Role::Relay).map(|(id, at)| (&self.nodes[&id], at)));
        if relays.iter().any(|(node, _)| !node.draining) {
            relays.retain(|(node, _)| !node.draining);
        }
        let mut zones = BTreeMap::<&str, Vec<Address>>::new();
        relays.into_iter().for_each(|(node, address)| zones.entry(&node.zone).or_default().push(address));
        let share = MAX_BROKERS.div_ceil(zones.len().max(1));
        zones.values_mut().for_each(|brokers| brokers.truncate(share));
        zones
    }
}
