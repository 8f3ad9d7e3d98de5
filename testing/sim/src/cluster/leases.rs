//! Looks into every gateway, as clients seldom call at just the moment when one would miss a barrier or take a revoked key.

use hence_causal::Time;
use hence_simnet::Host;
use hence_wire::Io;
use hence_wire::map::Role;

use super::front::Front;
use super::{Cluster, Operator, addresses};
use crate::workload::APP;

impl Cluster {
    /// The host that may believe in a lease which has ended, as none of its clocks showed a pause.
    pub fn unaware_host(&self) -> Option<Host> {
        self.unaware.filter(|&(_, until)| self.world.now() < until).map(|(host, _)| host)
    }

    /// Panics if a gateway holds a lease with a floor below what any takes to be cleared, or with a key whose revocation is done.
    pub fn inspect_leases(&mut self) {
        let revoked =
            self.world.inspect::<Operator>(self.operator).map_or(Vec::new(), |it| it.revoked.clone());
        let gateways = addresses(&self.nodes, Role::Gateway);
        let fronts = gateways.iter().filter_map(|&address| self.world.inspect::<Front>(address));
        let cleared = fronts.map(|front| front.gateway.cleared()).max().unwrap_or(Time::ZERO);
        for address in gateways {
            if self.unaware_host() == Some(self.world.host_of(address)) {
                continue;
            }
            self.world.drive(address, |front: &mut Front, io: &mut dyn Io| {
                let Some((floor, map)) = front.gateway.terms_of_lease(io) else { return };
                assert!(floor >= cleared, "{address} would start a request at {floor:?}, below {cleared:?}");
                let key = map.apps[APP].keys.iter().find(|key| revoked.contains(&key.label));
                assert!(key.is_none(), "{address} would take {key:?}, which has been revoked");
            });
        }
    }
}
