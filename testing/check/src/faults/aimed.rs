//! Faults that are aimed at one ledger or at the leases, and timed against the recovery from another.
//!
//! A fault at random seldom meets the few milliseconds in which a protocol can go wrong. These hold such a
//! window open, with a slow disk or a frozen registry, and set the clients to do what would show the harm.

use anyhow::Result;
use rustix::process::Signal;
use serde_json::json;

use super::cluster::{MACHINES, Role::*};
use super::hardware::Condition;
use super::harms::back_up_these;
use super::machines::HUNG;
use super::status::Ledger;
use super::{Nemesis, disks};
use crate::record::Phase;

/// Enough for the writes of the moment, but not for copying what came before.
const CRAWLING: Condition = Condition { write_us_per_kib: 500, ..Condition::SOUND };

/// The other storage machines, which have the controllers too, but no executors or gateways.
fn peers_of(nemesis: &mut Nemesis, machine: usize) -> Vec<usize> {
    let fronts = nemesis.machines_with(usize::MAX, Gateway);
    (0..MACHINES).filter(|peer| *peer != machine && !fronts.contains(peer)).collect()
}

fn cut_from_peers(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    let machine = nemesis.cluster.nodes[node].machine;
    let peers = peers_of(nemesis, machine);
    nemesis.name_victim(format!("machine {machine}"));
    nemesis.cluster.network.cut(&[machine], &peers, 100)?;
    nemesis.cluster.network.cut(&peers, &[machine], 100)
}

fn outsiders(nemesis: &Nemesis, ledger: &Ledger) -> Vec<usize> {
    let storage = nemesis.all(|node| node.role == Storage);
    storage.into_iter().filter(|node| !ledger.members().contains(node)).collect()
}

pub fn on_leader(nemesis: &mut Nemesis, harm: fn(&mut Nemesis, usize) -> Result<()>) -> Result<()> {
    let leader = nemesis.any_ledger()?.leader;
    harm(nemesis, leader)
}

pub fn on_backup(nemesis: &mut Nemesis, harm: fn(&mut Nemesis, usize) -> Result<()>) -> Result<()> {
    let backup = nemesis.any_ledger()?.backups[nemesis.rng.usize(..2)];
    harm(nemesis, backup)
}

pub fn kill_node(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    nemesis.kill(&[node]);
    nemesis.hold();
    Ok(())
}

pub fn freeze_node(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    nemesis.signal(&[node], Signal::STOP);
    nemesis.hold();
    Ok(())
}

/// It goes on taking attempts that it cannot save, and hearing their retries.
pub fn strand_leader(nemesis: &mut Nemesis) -> Result<()> {
    let leader = nemesis.any_ledger()?.leader;
    nemesis.clients.set_phase(Phase::Racing);
    // While it syncs one batch, attempts and their duplicates gather for the next, which goes nowhere.
    nemesis.tamper(&[leader], Condition { sync_us: 150_000, ..Condition::SOUND })?;
    nemesis.pause(0.5..0.7);
    cut_from_peers(nemesis, leader)?;
    nemesis.hold();
    Ok(())
}

/// With no record in flight, nothing but its own caution stops it from closing time that its successor uses.
pub fn strand_idle_leader(nemesis: &mut Nemesis) -> Result<()> {
    let leader = nemesis.any_ledger()?.leader;
    nemesis.lull();
    nemesis.cut_off(&[nemesis.cluster.nodes[leader].machine], 100, 100)?;
    nemesis.pause(0.8..1.5);
    nemesis.clients.set_phase(Phase::Usual);
    nemesis.hold();
    Ok(())
}

/// Its heartbeats and small batches still pass, so it does not look dead.
pub fn drop_large_packets(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    drop_large_packets_of(nemesis, node)?;
    nemesis.hold();
    nemesis.hold();
    Ok(())
}

fn drop_large_packets_of(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    let machine = nemesis.cluster.nodes[node].machine;
    let others = Vec::from_iter((0..MACHINES).filter(|&other| other != machine));
    nemesis.name_victim(format!("machine {machine}"));
    nemesis.cluster.network.drop_large(&[machine], &others)
}

/// No large write reaches it, so its batches stay small, and its backups see nothing wrong.
pub fn drop_idle_leaders_large_packets(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.lull();
    on_leader(nemesis, drop_large_packets_of)?;
    // Any one write may be for another ledger.
    (0..12).try_for_each(|_| {
        let id = nemesis.new_id();
        nemesis.call("putBallast", json!({"id": id, "bytes": 4000})).map(drop)
    })
}

/// Each relay in turn falls some ticks behind the others, too briefly to be suspected. With shards, a cache then
/// holds one shard's changes back while its misses are answered.
pub fn lag_relays(nemesis: &mut Nemesis) -> Result<()> {
    for victim in nemesis.any(usize::MAX, Storage).into_iter().cycle().take(60) {
        nemesis.signal(&[victim], Signal::STOP);
        nemesis.pause(0.08..0.15);
        nemesis.signal(&[victim], Signal::CONT);
        nemesis.pause(0.0..0.05);
    }
    Ok(())
}

/// A cache holds one shard's changes back for another's relay, which is late. Meanwhile its fetches are slow, so
/// that a key is missed again, and written, before its first miss is answered. The ledgers go on throughout.
pub fn lag_shard_under_slow_fetches(nemesis: &mut Nemesis) -> Result<()> {
    super::caches::with_shards(nemesis, lag_shard)
}

fn lag_shard(nemesis: &mut Nemesis) -> Result<()> {
    let ranges = nemesis.cluster.machines_of_ranges()?;
    for _ in 0..30 {
        // All replicas of a range, or a fetch would turn to another.
        let machines = &ranges[nemesis.rng.usize(..ranges.len())];
        let mut slow = nemesis.all(|node| node.role == Storage && machines.contains(&node.machine));
        nemesis.rng.shuffle(&mut slow);
        nemesis.tamper(&slow, Condition { stalls_followers: true, ..Condition::SOUND })?;
        nemesis.clients.set_phase(Phase::Tallying);
        nemesis.pause(0.1..0.11);
        nemesis.clients.set_phase(Phase::Usual);
        nemesis.tamper(&slow[1..], Condition::SOUND)?;
        nemesis.pause(0.03..0.05);
        nemesis.tamper(&slow[..1], Condition::SOUND)?;
        nemesis.pause(0.5..0.7);
    }
    Ok(())
}

/// The backups have given the leader up and proposed where its log ends, when it wakes with writes to save.
/// Some of its connections may still be held up, so that it can reach them without hearing of that.
pub fn wake_deposed_leader(nemesis: &mut Nemesis, held_up: HeldUp) -> Result<()> {
    let (ledger, etcd) = (nemesis.any_ledger()?, nemesis.all(|node| node.role == Etcd));
    let (leader, newcomers) = (ledger.leader, outsiders(nemesis, &ledger));
    let machine = nemesis.cluster.nodes[leader].machine;
    let peers = peers_of(nemesis, machine);
    // Nobody gives a leader up while the registry is silent, so at first it is the newcomer who is late.
    nemesis.tamper(&newcomers, HUNG)?;
    nemesis.signal(&[leader], Signal::STOP);
    match held_up {
        HeldUp::None => {}
        HeldUp::Incoming => nemesis.cluster.network.stall(&peers, &[machine])?,
        HeldUp::Outgoing => nemesis.cluster.network.stall(&[machine], &peers)?,
    }
    nemesis.pause(0.4..0.8);
    nemesis.signal(&etcd, Signal::STOP);
    nemesis.tamper(&newcomers, Condition::SOUND)?;
    nemesis.pause(0.1..0.3);
    nemesis.signal(&[leader], Signal::CONT);
    nemesis.pause(0.2..1.5);
    nemesis.signal(&etcd, Signal::CONT);
    nemesis.hold();
    Ok(())
}

pub enum HeldUp {
    None,
    Incoming,
    Outgoing,
}

/// Those who must then lead have had no time to copy the receipts, and are sent old keys. No disk is lost.
pub fn replace_every_member(nemesis: &mut Nemesis) -> Result<()> {
    let ledger = nemesis.any_ledger()?;
    nemesis.tamper(&outsiders(nemesis, &ledger), CRAWLING)?;
    nemesis.clients.set_phase(Phase::Replaying);
    for member in ledger.members() {
        nemesis.kill(&[member]);
        nemesis.pause(0.4..0.9);
    }
    nemesis.hold();
    Ok(())
}

/// The two who have the whole log lose it, while a slow newcomer is taking the place of the third.
pub fn wipe_members_behind_newcomer(nemesis: &mut Nemesis) -> Result<()> {
    let ledger = nemesis.any_ledger()?;
    let slow = Condition { sync_us: nemesis.rng.i64(0..800_000), ..CRAWLING };
    nemesis.tamper(&outsiders(nemesis, &ledger), slow)?;
    let mut members = ledger.members();
    nemesis.rng.shuffle(&mut members);
    nemesis.cut_off(&[nemesis.cluster.nodes[members[0]].machine], 100, 100)?;
    nemesis.pause(0.5..1.5);
    nemesis.kill(&members[1..]);
    members[1..].iter().try_for_each(|&member| disks::wipe(&nemesis.cluster.nodes[member].folder))
}

/// Two members come back on old disks, and agree with each other. Only the third, who is frozen, knows better.
pub fn outvote_with_old_disks(nemesis: &mut Nemesis) -> Result<()> {
    let mut members = nemesis.any_ledger()?.members();
    nemesis.rng.shuffle(&mut members);
    back_up_these(nemesis, &members[1..])?;
    nemesis.signal(&members[..1], Signal::STOP);
    nemesis.kill(&members[1..]);
    members[1..].iter().try_for_each(|&member| disks::restore(&nemesis.cluster.nodes[member].folder))?;
    nemesis.cluster.start_the_dead()?;
    nemesis.hold();
    Ok(())
}

/// A gateway that is cut off serves until its lease ends, so barriers and their retries must outwait it.
/// `meanwhile` comes at the moment of each cut.
pub fn strand_gateway(nemesis: &mut Nemesis, meanwhile: fn(&mut Nemesis) -> Result<()>) -> Result<()> {
    nemesis.clients.set_phase(Phase::Watching);
    for machine in nemesis.machines_with(usize::MAX, Gateway) {
        nemesis.wait_for_service(0);
        nemesis.pause(1.5..2.0);
        nemesis.cut_off(&[machine], 100, 100)?;
        meanwhile(nemesis)?;
        nemesis.pause(1.3..1.6);
        nemesis.cluster.network.heal()?;
    }
    Ok(())
}

/// Each gateway wakes to answers from every controller that are as old as its freeze, with their dates and leases.
pub fn freeze_gateways_with_answers_due(nemesis: &mut Nemesis) -> Result<()> {
    let controllers = nemesis.all(|node| node.role == Controller);
    nemesis.clients.set_phase(Phase::Watching);
    for gateway in nemesis.any(usize::MAX, Gateway) {
        nemesis.signal(&controllers, Signal::STOP);
        nemesis.pause(0.1..0.15);
        nemesis.signal(&[gateway], Signal::STOP);
        nemesis.signal(&controllers, Signal::CONT);
        nemesis.pause(3.0..4.0);
        nemesis.signal(&[gateway], Signal::CONT);
        nemesis.pause(0.5..1.0);
    }
    Ok(())
}

/// They come back knowing nothing of the leases that they gave.
pub fn restart_controllers(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.kill(&nemesis.all(|node| node.role == Controller));
    nemesis.cluster.start_the_dead()
}

/// Requests run out of time in the middle of their functions, which must not pass for the functions' fault.
pub fn outlast_requests(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.signal(&nemesis.all(|node| node.role == Storage), Signal::STOP);
    nemesis.pause(32.0..34.0);
    Ok(())
}
