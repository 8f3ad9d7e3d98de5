//! Faults that take the registry back in time, or could.

use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use super::aimed::{kill_node, on_leader};
use super::cluster::Role::*;
use super::harms::kill_everything;
use super::images::voters_by_ledger;
use super::{Nemesis, disks};

/// The map goes back to before a ledger changed its leader. `meanwhile` comes after the copy is made.
pub fn restore_old_registry(nemesis: &mut Nemesis, meanwhile: fn(&mut Nemesis) -> Result<()>) -> Result<()> {
    restore_registry_after(nemesis, |nemesis| {
        meanwhile(nemesis)?;
        on_leader(nemesis, kill_node)
    })
}

/// The map goes back to three members who have all left their ledger, long enough ago to have dropped their copies.
pub fn restore_registry_of_former_members(nemesis: &mut Nemesis) -> Result<()> {
    restore_registry_after(nemesis, |nemesis| {
        for member in nemesis.any_ledger()?.members() {
            let name = nemesis.cluster.nodes[member].name.clone();
            nemesis.cluster.hence(&["storage", "drain", &name, "--keep"])?;
        }
        nemesis.pause(45.0..47.0);
        Ok(())
    })
}

fn restore_registry_after(
    nemesis: &mut Nemesis,
    change: impl FnOnce(&mut Nemesis) -> Result<()>,
) -> Result<()> {
    let etcd = nemesis.all(|node| node.role == Etcd);
    nemesis.signal(&etcd, Signal::STOP);
    nemesis.pause(0.02..0.05);
    etcd.iter().try_for_each(|&member| disks::back_up(&nemesis.cluster.nodes[member].folder))?;
    nemesis.signal(&etcd, Signal::CONT);
    change(nemesis)?;
    kill_everything(nemesis)?;
    etcd.iter().try_for_each(|&member| disks::restore(&nemesis.cluster.nodes[member].folder))?;
    nemesis.cluster.start_the_dead()?;
    // Every node is back, so none may have to be given up.
    follow_advice(nemesis, false);
    Ok(())
}

/// Just after a restart of everything, the operator does as `hence status` says.
pub fn recover_as_advised(nemesis: &mut Nemesis) {
    follow_advice(nemesis, true);
}

fn follow_advice(nemesis: &mut Nemesis, may_release: bool) {
    let restarted = nemesis.recording.now();
    for _ in 0..20 {
        nemesis.pause(0.5..1.0);
        let waiting_for = nemesis.cluster.waiting_for().unwrap_or_default();
        if let Some((_, advice)) = waiting_for.split_once("`hence ledger recover ") {
            let ledger = advice.split('`').next().unwrap_or_default();
            nemesis.name_victim(format!("recover {ledger}"));
            // The ledger may have recovered meanwhile. All that counts is that service resumes.
            let _ = nemesis.cluster.hence_within(Duration::from_secs(5), &["ledger", "recover", ledger]);
        } else if may_release && waiting_for.contains("`hence ledger recover` goes on without them") {
            nemesis.name_victim("release".into());
            let _ = nemesis.cluster.hence_within(Duration::from_secs(5), &["ledger", "recover"]);
        }
        // In the outage's first second nobody has waited long, though nobody has been served.
        if nemesis.clients.longest_wait() < nemesis.recording.since(restarted).min(Duration::from_secs(1)) {
            break;
        }
    }
}

/// They are started with their usual commands, and must become members again.
pub fn wipe_etcd_disks(nemesis: &mut Nemesis) -> Result<()> {
    let victims = nemesis.any(2, Etcd);
    nemesis.kill(&victims);
    victims.iter().try_for_each(|&victim| disks::wipe(&nemesis.cluster.nodes[victim].folder))?;
    nemesis.hold();
    nemesis.cluster.start_the_dead()?;
    nemesis.cluster.await_etcd()
}

/// A ledger goes on without one machine. Then all stop, and the machines of its two fellow members lose their disks.
/// These three are most of etcd, and start well before those that know better. The ledger has one good copy left, so it
/// waits for the operator. All nodes are back by then, so none may be given up, and no write may be lost.
pub fn outvote_etcd_with_empty_disks(nemesis: &mut Nemesis) -> Result<()> {
    let machines = voters_by_ledger(nemesis)?;
    let (stale, emptied, late) = (&machines[..1], &machines[1..3], &machines[3..]);

    nemesis.kill(&nemesis.nodes_on(stale));
    nemesis.hold();
    nemesis.wait_for_service(0);
    kill_everything(nemesis)?;
    nemesis.victims = vec![format!("machine {stale:?} is stale, and {emptied:?} are empty")];
    for victim in nemesis.nodes_on(emptied) {
        disks::wipe(&nemesis.cluster.nodes[victim].folder)?;
    }
    nemesis.cluster.start_those(|node| emptied.contains(&node.machine))?;
    nemesis.pause(2.0..3.0);
    nemesis
        .cluster
        .start_those(|node| stale.contains(&node.machine) || node.runs(Gateway) || node.runs(Executor))?;
    nemesis.pause(8.0..10.0);
    nemesis.name_victim(format!("{late:?} are late"));
    nemesis.cluster.start_the_dead()?;
    nemesis.cluster.await_etcd()?;
    follow_advice(nemesis, false);
    Ok(())
}
