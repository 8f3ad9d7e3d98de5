//! How each fault is brought about. A function does its harm and returns; healing is the same for all.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use rustix::process::{Signal, kill_process};

use super::catalogue::REFILLED;
use super::cluster::{APP, Role, Role::*, ZONES};
use super::{Nemesis, disks};
use crate::promises::LONGEST_STALL;
use crate::record::Phase;

/// The promised limits for a dead executor to be replaced, and for `hence scale` to take effect.
const REPLACED: Duration = Duration::from_secs(30);
const SCALED: Duration = Duration::from_secs(60);

pub fn kill(nemesis: &mut Nemesis, count: usize, role: Role) -> Result<()> {
    let victims = nemesis.any(count, role);
    nemesis.kill(&victims);
    nemesis.hold();
    Ok(())
}

pub fn freeze(nemesis: &mut Nemesis, count: usize, role: Role) -> Result<()> {
    let victims = nemesis.any(count, role);
    nemesis.signal(&victims, Signal::STOP);
    nemesis.hold();
    Ok(())
}

pub fn kill_executors(nemesis: &mut Nemesis) -> Result<()> {
    for _ in 0..8 {
        nemesis.signal_executors(2, Signal::KILL)?;
        nemesis.pause(0.1..0.6);
    }
    nemesis.cluster.await_executors(nemesis.cluster.layout.executors, REPLACED)
}

pub fn freeze_executors(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.signal_executors(2, Signal::STOP)?;
    nemesis.hold();
    Ok(())
}

/// Each is stopped again and again, perhaps in the middle of a read, while its cache goes on reusing memory.
pub fn stutter_executors(nemesis: &mut Nemesis) -> Result<()> {
    let executors = nemesis.cluster.executors()?;
    for pid in executors.into_iter().cycle().take(150) {
        // It may have been given up on and replaced.
        let _ = kill_process(pid, Signal::STOP);
        nemesis.pause(0.0..0.06);
        let _ = kill_process(pid, Signal::CONT);
    }
    Ok(())
}

/// A gateway, its machine's cache and its executors, all at once.
pub fn signal_serving_machines(nemesis: &mut Nemesis, count: usize, signal: Signal) -> Result<()> {
    let machines = nemesis.machines_with(count, Gateway);
    signal_machines(nemesis, &machines, signal)
}

/// It wakes to calls in its sockets that were answered elsewhere, and whose receipts have gone since.
pub fn freeze_past_receipts(nemesis: &mut Nemesis) -> Result<()> {
    signal_serving_machines(nemesis, 1, Signal::STOP)?;
    // A receipt may be kept for somewhat longer than it must be.
    let seconds = 1.5 * nemesis.clients.receipt_life().as_secs_f64();
    nemesis.pause(seconds..seconds + 2.0);
    Ok(())
}

/// The executors run on, and can still read all that the cache held. Barriers must not be fooled by that.
pub fn freeze_caches_alone(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.clients.set_phase(Phase::Watching);
    for victim in nemesis.any(2, Executor) {
        nemesis.cluster.nodes[victim].pid().map(|pid| kill_process(pid, Signal::STOP)).transpose()?;
        nemesis.name_victim(nemesis.cluster.nodes[victim].name.clone());
    }
    nemesis.hold();
    Ok(())
}

/// Each cache holds so many keys that it takes many messages to list them to a new relay. Every storage node
/// has a relay, and dies in turn, so that some die in the middle of a listing.
pub fn kill_relays_under_large_caches(nemesis: &mut Nemesis) -> Result<()> {
    for batch in 0..60 {
        nemesis.cluster.insist(|cluster| cluster.hence(&["call", APP, "fillCaches", &batch.to_string()]))?;
    }
    restart_in_turn(nemesis)?;
    restart_in_turn(nemesis)
}

/// Pauses of about the length after which a node is suspected, so that it wakes in mid-failover.
pub fn stutter(nemesis: &mut Nemesis, role: Role) -> Result<()> {
    let victims = nemesis.any(2, role);
    for turn in 0..10 {
        nemesis.signal(&[victims[turn % 2]], Signal::STOP);
        nemesis.pause(0.1..0.7);
        nemesis.signal(&[victims[turn % 2]], Signal::CONT);
        nemesis.pause(0.0..0.1);
    }
    Ok(())
}

/// Each dies before the repairs for the last are done. No disk is lost.
pub fn restart_in_turn(nemesis: &mut Nemesis) -> Result<()> {
    for victim in nemesis.any(usize::MAX, Storage) {
        nemesis.kill(&[victim]);
        nemesis.pause(0.0..0.5);
        nemesis.cluster.start_the_dead()?;
        nemesis.pause(0.0..0.5);
    }
    Ok(())
}

/// Whatever moves back onto the node must not stop service by needing the registry halfway.
pub fn freeze_etcd_during_repair(nemesis: &mut Nemesis) -> Result<()> {
    kill(nemesis, 1, Storage)?;
    nemesis.cluster.start_the_dead()?;
    nemesis.pause(1.0..1.5);
    let etcd = nemesis.all(|node| node.role == Etcd);
    // Blinking looks for the moment at which a freeze holds someone up, and then stays frozen.
    for _ in 0..12 {
        nemesis.signal(&etcd, Signal::STOP);
        nemesis.pause(0.4..0.5);
        if nemesis.clients.longest_wait() > Duration::from_millis(250) {
            nemesis.hold();
            break;
        }
        nemesis.signal(&etcd, Signal::CONT);
        nemesis.pause(0.02..0.1);
    }
    Ok(())
}

pub fn kill_storage_without_etcd(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.kill(&nemesis.all(|node| node.role == Etcd));
    kill(nemesis, 2, Storage)?;
    nemesis.require_explanation()
}

pub fn signal_zone(nemesis: &mut Nemesis, signal: Signal) -> Result<()> {
    let zone = nemesis.any_zone();
    signal_machines(nemesis, &zone, signal)
}

fn signal_machines(nemesis: &mut Nemesis, machines: &[usize], signal: Signal) -> Result<()> {
    let victims = nemesis.nodes_on(machines);
    if signal == Signal::KILL {
        nemesis.kill(&victims)
    } else {
        nemesis.signal(&victims, signal)
    }
    nemesis.hold();
    Ok(())
}

pub fn kill_everything(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.kill(&nemesis.all(|_| true));
    nemesis.victims = vec!["all".to_owned()];
    Ok(())
}

pub fn kill_everything_with_old_disk(nemesis: &mut Nemesis) -> Result<()> {
    let victim = back_up(nemesis, 1)?[0];
    kill_everything(nemesis)?;
    nemesis.name_victim(nemesis.cluster.nodes[victim].name.clone());
    disks::restore(&nemesis.cluster.nodes[victim].folder)
}

pub fn restore_old_disks(nemesis: &mut Nemesis) -> Result<()> {
    let victims = back_up(nemesis, 2)?;
    harm(nemesis, &victims, |folder, _| disks::restore(folder))
}

/// Copies some storage nodes' disks, and lets the copies grow old.
fn back_up(nemesis: &mut Nemesis, count: usize) -> Result<Vec<usize>> {
    let victims = nemesis.any(count, Storage);
    back_up_these(nemesis, &victims)?;
    Ok(victims)
}

pub fn back_up_these(nemesis: &mut Nemesis, victims: &[usize]) -> Result<()> {
    for &victim in victims {
        nemesis.signal(&[victim], Signal::STOP);
        // A signal is not quite instant, and a write in progress still ends.
        nemesis.pause(0.02..0.05);
        disks::back_up(&nemesis.cluster.nodes[victim].folder)?;
        nemesis.signal(&[victim], Signal::CONT);
    }
    nemesis.hold();
    Ok(())
}

pub fn wipe_disks(nemesis: &mut Nemesis) -> Result<()> {
    harm_disks(nemesis, |folder, _| disks::wipe(folder))
}

pub fn harm_disks(nemesis: &mut Nemesis, how: fn(&Path, &mut Rng) -> Result<()>) -> Result<()> {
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

/// One store in each zone, so that no range need have a replica without damage. They are running, or else start afresh.
pub fn damage_stores(
    nemesis: &mut Nemesis,
    how: fn(&Path, &mut Rng) -> Result<String>,
    restarts: bool,
) -> Result<()> {
    // A young store has little on its disk but a manifest.
    super::imports::import(nemesis)?;
    let stores = nemesis.any(usize::MAX, Storage);
    let in_zone = |zone| stores.iter().copied().find(|&place| nemesis.cluster.nodes[place].zone() == zone);
    let victims: Vec<usize> = (0..ZONES.len()).filter_map(in_zone).collect();
    for &victim in &victims {
        nemesis.signal(&[victim], Signal::STOP);
        nemesis.pause(0.02..0.05);
        let damaged = how(&nemesis.cluster.nodes[victim].folder.join("store"), &mut nemesis.rng)?;
        nemesis.signal(&[victim], Signal::CONT);
        nemesis.name_victim(damaged);
    }
    if restarts {
        nemesis.kill(&victims);
        nemesis.cluster.start_the_dead()?;
    }
    nemesis.hold();
    Ok(())
}

pub fn lose_two_machines(nemesis: &mut Nemesis) -> Result<()> {
    let machines = nemesis.machines_with(2, Storage);
    lose(nemesis, &machines)
}

pub fn lose_zone(nemesis: &mut Nemesis) -> Result<()> {
    let zone = nemesis.any_zone();
    lose(nemesis, &zone)
}

/// The cluster must become whole without them. Only then do empty ones take their places.
fn lose(nemesis: &mut Nemesis, machines: &[usize]) -> Result<()> {
    nemesis.kill(&nemesis.nodes_on(machines));
    for victim in nemesis.all(|node| machines.contains(&node.machine) && node.role != Etcd) {
        disks::wipe(&nemesis.cluster.nodes[victim].folder)?;
    }
    nemesis.hold();
    nemesis.verify(REFILLED);
    Ok(())
}

pub fn cut_off(nemesis: &mut Nemesis, role: Role, sent: u8, received: u8) -> Result<()> {
    let machines = nemesis.machines_with(1, role);
    nemesis.cut_off(&machines, sent, received)?;
    nemesis.hold();
    Ok(())
}

pub fn cut_off_zone(nemesis: &mut Nemesis) -> Result<()> {
    let zone = nemesis.any_zone();
    nemesis.cut_off(&zone, 100, 100)?;
    nemesis.hold();
    nemesis.hold();
    Ok(())
}

pub fn cut_random_links(nemesis: &mut Nemesis) -> Result<()> {
    for _ in 0..8 {
        let (from, to) = (nemesis.rng.usize(..9), nemesis.rng.usize(..9));
        nemesis.cluster.network.cut(&[from], &[to], 100)?;
        nemesis.name_victim(format!("{from}>{to}"));
    }
    nemesis.hold();
    Ok(())
}

pub fn flap_zone(nemesis: &mut Nemesis) -> Result<()> {
    let zone = nemesis.any_zone();
    for _ in 0..6 {
        nemesis.cluster.network.heal()?;
        nemesis.pause(0.1..0.7);
        nemesis.cut_off(&zone, 100, 100)?;
        nemesis.pause(0.1..1.2);
    }
    Ok(())
}

pub fn scale_executors(nemesis: &mut Nemesis) -> Result<()> {
    for executors in [30, 1, nemesis.cluster.layout.executors] {
        nemesis.cluster.scale(executors)?;
        nemesis.pause(1.5..2.5);
        nemesis.cluster.await_executors(executors, SCALED)?;
    }
    Ok(())
}

pub fn scale_to_zero(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.cluster.scale(0)?;
    nemesis.hold();
    let stopped = nemesis.cluster.await_executors(0, SCALED);
    nemesis.cluster.scale(nemesis.cluster.layout.executors).and(stopped)
}

pub fn deploy(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.cluster.deploy(APP, nemesis.rng.u64(..1 << 32))?;
    nemesis.hold();
    Ok(())
}

/// With executors dying, so that calls that run again elsewhere need the code that their request began on.
pub fn deploy_and_roll_back(nemesis: &mut Nemesis) -> Result<()> {
    for _ in 0..4 {
        nemesis.cluster.deploy(APP, nemesis.rng.u64(..1 << 32))?;
        nemesis.signal_executors(2, Signal::KILL)?;
        nemesis.cluster.hence(&["rollback", APP])?;
        nemesis.pause(0.0..0.5);
    }
    Ok(())
}

/// By the end, only nodes that have started without the registry are left to take calls and run them.
pub fn restart_gateways_without_etcd(nemesis: &mut Nemesis) -> Result<()> {
    let etcd = nemesis.all(|node| node.role == Etcd);
    nemesis.signal(&etcd, Signal::STOP);
    for machine in nemesis.machines_with(usize::MAX, Gateway) {
        nemesis.kill(&nemesis.nodes_on(&[machine]));
        nemesis.cluster.start_the_dead()?;
        nemesis.hold();
    }
    Ok(())
}

/// Grows storage from six nodes to nine, and then drains any one of each zone.
pub fn move_storage(nemesis: &mut Nemesis, meanwhile: fn(&mut Nemesis) -> Result<()>) -> Result<()> {
    nemesis.cluster.nodes.iter_mut().for_each(|node| node.member = true);
    nemesis.cluster.start_the_dead()?;
    meanwhile(nemesis)?;
    nemesis.cluster.start_the_dead()?;
    nemesis.hold();
    let nodes = nemesis.any(usize::MAX, Storage);
    let in_zone = |zone| nodes.iter().copied().find(|&place| nemesis.cluster.nodes[place].zone() == zone);
    let leaving: Vec<usize> = (0..ZONES.len()).filter_map(in_zone).collect();
    retire(nemesis, &leaving)
}

/// Drains these storage nodes, and takes them out of the cluster.
pub fn retire(nemesis: &mut Nemesis, leaving: &[usize]) -> Result<()> {
    let names = leaving.iter().map(|&place| nemesis.cluster.nodes[place].name.as_str());
    nemesis.cluster.hence(&["storage", "drain"].into_iter().chain(names).collect::<Vec<_>>())?;
    for &place in leaving {
        let node = &mut nemesis.cluster.nodes[place];
        node.kill();
        node.member = false;
        disks::wipe(&node.folder)?;
        nemesis.victims.push(node.name.clone());
    }
    Ok(())
}

/// Outlasts the time after which a silent store's ranges are copied elsewhere.
pub fn for_long(nemesis: &mut Nemesis, fault: fn(&mut Nemesis) -> Result<()>) -> Result<()> {
    fault(nemesis)?;
    nemesis.pause(12.0..16.0);
    Ok(())
}

/// Kills, pauses and cuts that overlap in any number. No disk is lost.
pub fn mayhem(nemesis: &mut Nemesis) -> Result<()> {
    for _ in 0..40 {
        let role = [Storage, Storage, Storage, Controller, Etcd, Gateway, Executor][nemesis.rng.usize(..7)];
        let (victim, machine) = (nemesis.any(1, role), nemesis.machines_with(1, role));
        match nemesis.rng.u8(..8) {
            0 | 1 => nemesis.kill(&victim),
            2 | 3 => nemesis.signal(&victim, Signal::STOP),
            4 => nemesis.cut_off(&machine, 100, 100)?,
            5 => nemesis.cut_off(&machine, 0, 100)?,
            _ => nemesis.heal()?,
        }
        nemesis.pause(0.0..0.8);
    }
    nemesis.victims.clear();
    Ok(())
}

/// The node must go on running. It then gets its folder back, as the full disk left it.
pub fn fill_disk(nemesis: &mut Nemesis) -> Result<()> {
    let victim = nemesis.any(1, Storage)[0];
    nemesis.kill(&[victim]);
    let folder = nemesis.cluster.nodes[victim].folder.clone();
    disks::move_to_small_disk(&folder)?;
    nemesis.cluster.start_the_dead()?;
    nemesis.hold();
    disks::fill(&folder);
    for_long(nemesis, |_| Ok(()))?;
    let has_survived = nemesis.cluster.nodes[victim].is_running();
    nemesis.kill(&[victim]);
    disks::make_room(&folder)?;
    disks::move_back(&folder)?;
    anyhow::ensure!(has_survived, "a node stopped because its disk was full");
    Ok(())
}

/// Reads must go on and no node may stop. Writes must resume by themselves once there is room.
pub fn fill_all_disks(nemesis: &mut Nemesis) -> Result<()> {
    let victims = nemesis.all(|node| node.role == Storage);
    let folders: Vec<_> =
        victims.iter().map(|&victim| nemesis.cluster.nodes[victim].folder.clone()).collect();
    nemesis.kill(&victims);
    disks::at_once(&folders, disks::move_to_small_disk)?;
    nemesis.cluster.start_the_dead()?;
    nemesis.hold();
    folders.iter().for_each(|folder| disks::fill(folder));
    nemesis.pause(17.0..19.0);
    let explained = nemesis.require_explanation();
    folders.iter().try_for_each(|folder| disks::make_room(folder))?;
    let room_made = nemesis.recording.now();
    nemesis.wait_for_service(room_made);
    let (clients, wait) = (&nemesis.clients, nemesis.clients.longest_wait());
    // Under overload some request is always seconds old. None may date from the full disks, or have been refused for them.
    let is_only_overloaded = wait < nemesis.recording.since(room_made + LONGEST_STALL)
        && clients.have_seen(429, wait)
        && !clients.have_seen(507, wait);
    let has_resumed = wait < Duration::from_secs(2) || is_only_overloaded;
    nemesis.kill(&victims);
    disks::at_once(&folders, disks::move_back)?;
    anyhow::ensure!(has_resumed, "writes did not resume when the disks had room again");
    explained
}
