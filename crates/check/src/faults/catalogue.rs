//! The faults. Each does its harm and returns; healing is the same for all.

use std::path::Path;

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;

use super::cluster::{Role, Role::*, ZONES};
use super::{Nemesis, disks};
use crate::history::{Micros, SECOND};

/// The brief's limit for replicas to agree, and the contract's for wiped nodes to be whole.
pub const HEALED: Micros = 10 * SECOND;
pub const REFILLED: Micros = 30 * SECOND;

pub struct Kind {
    pub name: &'static str,
    pub inflict: fn(&mut Nemesis) -> Result<()>,
    pub service_goes_on: bool,
    pub whole_within: Micros,
    pub needs_partitions: bool,
    pub in_short_form: bool,
}

const fn fault(name: &'static str, inflict: fn(&mut Nemesis) -> Result<()>) -> Kind {
    Kind {
        name,
        inflict,
        service_goes_on: true,
        whole_within: HEALED,
        needs_partitions: false,
        in_short_form: false,
    }
}

impl Kind {
    const fn may_stop_service(self) -> Kind {
        Kind { service_goes_on: false, ..self }
    }

    const fn loses_disks(self) -> Kind {
        Kind { whole_within: REFILLED, ..self }
    }

    const fn partitions(self) -> Kind {
        Kind { needs_partitions: true, ..self }
    }

    const fn short(self) -> Kind {
        Kind { in_short_form: true, ..self }
    }
}

pub const KINDS: &[Kind] = &[
    fault("kill executors", kill_executors).short(),
    fault("freeze executors", freeze_executors),
    fault("kill a storage node", |nemesis| kill(nemesis, 1, Storage)),
    fault("kill two storage nodes", |nemesis| kill(nemesis, 2, Storage)),
    fault("freeze a storage node", |nemesis| freeze(nemesis, 1, Storage)),
    fault("freeze two storage nodes", |nemesis| freeze(nemesis, 2, Storage)).short(),
    fault("stutter two storage nodes", stutter),
    fault("restart storage nodes in turn", restart_in_turn),
    fault("kill a gateway", |nemesis| kill(nemesis, 1, Gateway)),
    fault("freeze a gateway", |nemesis| freeze(nemesis, 1, Gateway)),
    fault("kill an executors' machine", |nemesis| kill(nemesis, 1, Executor)),
    fault("kill two controllers", |nemesis| kill(nemesis, 2, Controller)),
    fault("freeze two controllers", |nemesis| freeze(nemesis, 2, Controller)),
    fault("kill all controllers", |nemesis| kill(nemesis, 5, Controller)).may_stop_service(),
    fault("kill all of etcd", |nemesis| kill(nemesis, 5, Etcd)),
    fault("freeze all of etcd", |nemesis| freeze(nemesis, 5, Etcd)),
    fault("kill storage while etcd is down", kill_storage_without_etcd).may_stop_service(),
    fault("kill a zone", |nemesis| signal_zone(nemesis, Signal::KILL)).short(),
    fault("freeze a zone", |nemesis| signal_zone(nemesis, Signal::STOP)),
    fault("kill everything", kill_everything).may_stop_service().short(),
    fault("kill everything, one disk old", kill_everything_with_old_disk).may_stop_service().loses_disks(),
    fault("wipe two disks", |nemesis| harm_disks(nemesis, |folder, _| disks::wipe(folder)))
        .loses_disks()
        .short(),
    fault("corrupt two disks", |nemesis| harm_disks(nemesis, disks::corrupt)).loses_disks(),
    fault("tear two disks", |nemesis| harm_disks(nemesis, disks::tear)).loses_disks(),
    fault("restore two old disks", restore_old_disks).loses_disks().short(),
    fault("lose two machines for good", lose_two_machines).loses_disks(),
    fault("cut off a storage machine", |nemesis| cut_off(nemesis, Storage, 100, 100)).partitions(),
    fault("cut off a gateway's machine", |nemesis| cut_off(nemesis, Gateway, 100, 100)).partitions(),
    fault("cut off a zone", cut_off_zone).partitions().short(),
    fault("mute a storage machine", |nemesis| cut_off(nemesis, Storage, 100, 0))
        .partitions()
        .may_stop_service(),
    fault("deafen a storage machine", |nemesis| cut_off(nemesis, Storage, 0, 100))
        .partitions()
        .may_stop_service(),
    fault("lose 20% of a machine's packets", |nemesis| cut_off(nemesis, Storage, 20, 20))
        .partitions()
        .may_stop_service(),
    fault("cut random links one way", cut_random_links).partitions().may_stop_service().short(),
    fault("flap a zone", flap_zone).partitions().may_stop_service(),
    fault("scale executors up and down", scale_executors).short(),
    fault("scale executors to zero", scale_to_zero).may_stop_service(),
    fault("deploy", deploy),
    fault("add and drain three storage nodes", move_storage).loses_disks(),
];

fn kill(nemesis: &mut Nemesis, count: usize, role: Role) -> Result<()> {
    let victims = nemesis.any(count, role);
    nemesis.kill(&victims);
    nemesis.hold();
    Ok(())
}

fn freeze(nemesis: &mut Nemesis, count: usize, role: Role) -> Result<()> {
    let victims = nemesis.any(count, role);
    nemesis.signal(&victims, Signal::STOP);
    nemesis.hold();
    Ok(())
}

fn kill_executors(nemesis: &mut Nemesis) -> Result<()> {
    for _ in 0..8 {
        nemesis.signal_executors(2, Signal::KILL)?;
        nemesis.pause(0.1..0.6);
    }
    Ok(())
}

fn freeze_executors(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.signal_executors(2, Signal::STOP)?;
    nemesis.hold();
    Ok(())
}

/// Pauses of about the length after which a node is suspected, so that it wakes in mid-failover.
fn stutter(nemesis: &mut Nemesis) -> Result<()> {
    let victims = nemesis.any(2, Storage);
    for turn in 0..10 {
        nemesis.signal(&[victims[turn % 2]], Signal::STOP);
        nemesis.pause(0.1..0.7);
        nemesis.signal(&[victims[turn % 2]], Signal::CONT);
        nemesis.pause(0.0..0.1);
    }
    Ok(())
}

/// Each dies before the repairs for the last are done. No disk is lost.
fn restart_in_turn(nemesis: &mut Nemesis) -> Result<()> {
    for victim in nemesis.any(usize::MAX, Storage) {
        nemesis.kill(&[victim]);
        nemesis.pause(0.0..0.5);
        nemesis.cluster.start_the_dead()?;
        nemesis.pause(0.0..0.5);
    }
    Ok(())
}

fn kill_storage_without_etcd(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.kill(&nemesis.all(|node| node.role == Etcd));
    kill(nemesis, 2, Storage)
}

fn signal_zone(nemesis: &mut Nemesis, signal: Signal) -> Result<()> {
    let zone = nemesis.any_zone();
    let victims = nemesis.nodes_on(&zone);
    if signal == Signal::KILL {
        nemesis.kill(&victims)
    } else {
        nemesis.signal(&victims, signal)
    }
    nemesis.hold();
    Ok(())
}

fn kill_everything(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.kill(&nemesis.all(|_| true));
    nemesis.victims = vec!["all".to_owned()];
    Ok(())
}

fn kill_everything_with_old_disk(nemesis: &mut Nemesis) -> Result<()> {
    let victim = back_up(nemesis, 1)?[0];
    kill_everything(nemesis)?;
    nemesis.name_victim(nemesis.cluster.nodes[victim].name.clone());
    disks::restore(&nemesis.cluster.nodes[victim].folder)
}

fn restore_old_disks(nemesis: &mut Nemesis) -> Result<()> {
    let victims = back_up(nemesis, 2)?;
    harm(nemesis, &victims, |folder, _| disks::restore(folder))
}

/// Copies some storage nodes' disks, and lets the copies grow old.
fn back_up(nemesis: &mut Nemesis, count: usize) -> Result<Vec<usize>> {
    let victims = nemesis.any(count, Storage);
    for &victim in &victims {
        nemesis.signal(&[victim], Signal::STOP);
        // A signal is not quite instant, and a write in progress still ends.
        nemesis.pause(0.02..0.05);
        disks::back_up(&nemesis.cluster.nodes[victim].folder)?;
        nemesis.signal(&[victim], Signal::CONT);
    }
    nemesis.hold();
    Ok(victims)
}

fn harm_disks(nemesis: &mut Nemesis, how: fn(&Path, &mut Rng) -> Result<()>) -> Result<()> {
    let victims = nemesis.any(2, Storage);
    harm(nemesis, &victims, how)
}

fn harm(nemesis: &mut Nemesis, victims: &[usize], how: fn(&Path, &mut Rng) -> Result<()>) -> Result<()> {
    nemesis.kill(victims);
    let mut rng = nemesis.rng.fork();
    victims.iter().try_for_each(|&victim| how(&nemesis.cluster.nodes[victim].folder, &mut rng))?;
    // Coming back before anyone has noticed is a case of its own.
    if nemesis.rng.bool() {
        nemesis.hold();
    }
    Ok(())
}

/// The cluster must become whole without them. Only then do empty ones take their places.
fn lose_two_machines(nemesis: &mut Nemesis) -> Result<()> {
    let machines = nemesis.machines_with(2, Storage);
    nemesis.kill(&nemesis.nodes_on(&machines));
    for victim in nemesis.all(|node| machines.contains(&node.machine) && node.role != Etcd) {
        disks::wipe(&nemesis.cluster.nodes[victim].folder)?;
    }
    nemesis.hold();
    nemesis.verify(REFILLED);
    Ok(())
}

fn cut_off(nemesis: &mut Nemesis, role: Role, sent: u8, received: u8) -> Result<()> {
    let machines = nemesis.machines_with(1, role);
    nemesis.cut_off(&machines, sent, received)?;
    nemesis.hold();
    Ok(())
}

fn cut_off_zone(nemesis: &mut Nemesis) -> Result<()> {
    let zone = nemesis.any_zone();
    nemesis.cut_off(&zone, 100, 100)?;
    nemesis.hold();
    nemesis.hold();
    Ok(())
}

fn cut_random_links(nemesis: &mut Nemesis) -> Result<()> {
    for _ in 0..8 {
        let (from, to) = (nemesis.rng.usize(..9), nemesis.rng.usize(..9));
        nemesis.cluster.network.cut(&[from], &[to], 100)?;
        nemesis.name_victim(format!("{from}>{to}"));
    }
    nemesis.hold();
    Ok(())
}

fn flap_zone(nemesis: &mut Nemesis) -> Result<()> {
    let zone = nemesis.any_zone();
    for _ in 0..6 {
        nemesis.cluster.network.heal()?;
        nemesis.pause(0.1..0.7);
        nemesis.cut_off(&zone, 100, 100)?;
        nemesis.pause(0.1..1.2);
    }
    Ok(())
}

fn scale_executors(nemesis: &mut Nemesis) -> Result<()> {
    for executors in [30, 1, 6] {
        nemesis.cluster.scale(executors)?;
        nemesis.pause(1.5..2.5);
    }
    Ok(())
}

fn scale_to_zero(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.cluster.scale(0)?;
    nemesis.hold();
    nemesis.cluster.scale(6).map(drop)
}

fn deploy(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.cluster.deploy(nemesis.rng.u64(..1 << 32))?;
    nemesis.hold();
    Ok(())
}

/// Grows storage from six nodes to nine, and then drains any one of each zone.
fn move_storage(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.cluster.nodes.iter_mut().for_each(|node| node.member = true);
    nemesis.cluster.start_the_dead()?;
    nemesis.hold();
    let nodes = nemesis.any(usize::MAX, Storage);
    let in_zone = |zone| nodes.iter().copied().find(|&place| nemesis.cluster.nodes[place].zone() == zone);
    let leaving: Vec<usize> = (0..ZONES.len()).filter_map(in_zone).collect();
    let names = leaving.iter().map(|&place| nemesis.cluster.nodes[place].name.as_str());
    nemesis.cluster.hence(&["storage", "drain"].into_iter().chain(names).collect::<Vec<_>>())?;
    for place in leaving {
        let node = &mut nemesis.cluster.nodes[place];
        node.kill();
        node.member = false;
        disks::wipe(&node.folder)?;
        nemesis.victims.push(node.name.clone());
    }
    Ok(())
}
