//! Faults among gateways that carry each other's floors to the controllers, as they do with `--gateways 5` or more. With
//! `--colocated --gateways 27` they also carry their nodes' heartbeats, and pass the map on.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::Nemesis;
use super::cluster::APP;
use super::cluster::Role::{Controller, Executor, Gateway, Storage};
use super::hardware::Condition;
use super::harms::scale_executors;
use super::users::rotate_users_keys;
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

/// Each serving machine's first gateway in turn gets no core, for longer than controllers wait for an agent. The agent must speak for itself
/// meanwhile, and be heard through the gateway again afterwards. So no executor is replaced, and agents still obey.
pub fn stall_carriers(nemesis: &mut Nemesis) -> Result<()> {
    let executors = HashSet::<_>::from_iter(nemesis.cluster.executors()?);
    for machine in nemesis.machines_with(usize::MAX, Executor) {
        let gateways = nemesis.all(|node| node.runs(Gateway) && node.machine == machine);
        for stalls_gateway in [true, false] {
            nemesis.tamper(&gateways[..1], Condition { stalls_gateway, ..Condition::SOUND })?;
            nemesis.pause(3.0..4.0);
            let now = HashSet::from_iter(nemesis.cluster.executors()?);
            ensure!(now.is_superset(&executors), "executors {:?} were given up", &executors - &now);
        }
    }
    scale_executors(nemesis)
}

/// A gateway and a storage node sleep through some versions of the map, and wake to patches or to a whole one. The controllers
/// restart in turn meanwhile, so each has other steps to offer. The last version withdraws a key, which the judge sees if it is missed.
pub fn patch_behind_frozen_nodes(nemesis: &mut Nemesis) -> Result<()> {
    for (keys, controller) in (0..).zip(nemesis.any(usize::MAX, Controller)) {
        let sleepers = [Gateway, Storage].map(|role| nemesis.any(1, role)).concat();
        nemesis.signal(&sleepers, Signal::STOP);
        for _ in 0..keys {
            nemesis.cluster.revoke(&nemesis.cluster.hence(&["key", APP, "--new"])?)?;
        }
        nemesis.kill(&[controller]);
        nemesis.cluster.start_the_dead()?;
        nemesis.clients.set_phase(Phase::Watching);
        rotate_users_keys(nemesis)?;
        nemesis.pause(0.5..1.0);
        nemesis.signal(&sleepers, Signal::CONT);
        nemesis.pause(1.0..1.5);
        nemesis.clients.set_phase(Phase::Usual);
        nemesis.hold();
    }
    scale_executors(nemesis)
}
