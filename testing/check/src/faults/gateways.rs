//! Faults among gateways that carry each other's floors to the controllers, as they do with `--gateways 5` or more.

use anyhow::Result;

use super::Nemesis;
use super::cluster::Role::{Controller, Gateway};
use crate::record::Phase;

/// In turn, each machine's gateways hear no others, and then no controllers either. They still reach executors and
/// storage, so only their leases keep them from missing a barrier.
pub fn part_gateways(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.clients.set_phase(Phase::Watching);
    let [mut machines, controllers] =
        [Gateway, Controller].map(|role| nemesis.machines_with(usize::MAX, role));
    for _ in 0..machines.len() {
        machines.rotate_left(1);
        let (one, others) = machines.split_at(1);
        nemesis.wait_for_service(0);
        for unheard in [others, &controllers] {
            nemesis.cluster.network.cut(unheard, one, 100)?;
            nemesis.pause(1.3..1.6);
        }
        nemesis.cluster.network.heal()?;
        nemesis.pause(1.0..1.5);
    }
    Ok(())
}
