//! Whole machines that return from old images: their members of etcd, their controllers and their storage together.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::catalogue::REFILLED;
use super::cluster::{APP, MACHINES, Role::*};
use super::harms::kill_everything;
use super::registry::recover_as_advised;
use super::{Nemesis, disks};
use crate::record::Phase;

/// How long a voter that has nothing to wait for may take to start, and to count again.
const ADMITTED: Duration = Duration::from_secs(15);
/// Long enough for the side of a partition that has a majority to elect, fail over and serve.
const TO_TAKE_OVER: std::ops::Range<f64> = 8.0..9.0;

/// Two of a ledger's members are cut off with a gateway, and it goes on without them. The third then returns on their side,
/// from an image that agrees with them. Those three are most of etcd and of the controllers, and know of nothing later.
pub fn return_across_partition(nemesis: &mut Nemesis) -> Result<()> {
    let voters = voters_by_ledger(nemesis)?;
    let (old, mut far) = (&voters[..1], voters[1..3].to_vec());
    far.extend(nemesis.machines_with(1, Gateway));
    nemesis.clients.set_phase(Phase::Watching);
    make_images(nemesis, old)?;
    nemesis.cut_off(&far, 100, 100)?;
    nemesis.hold();
    nemesis.wait_for_service(0);

    go_back(nemesis, old)?;
    nemesis.cluster.network.split(&[&far, old].concat(), MACHINES)?;
    nemesis.cluster.start_the_dead()?;
    nemesis.pause(TO_TAKE_OVER);
    Ok(())
}

/// Two machines keep going back, and others restart, while the sides of a partition change with no moment of healing.
pub fn return_under_shifting_partitions(nemesis: &mut Nemesis) -> Result<()> {
    let voters = voters_by_ledger(nemesis)?;
    let old = [voters[0], voters[nemesis.rng.usize(1..voters.len())]];
    nemesis.clients.set_phase(Phase::Watching);
    make_images(nemesis, &old)?;
    let edits = Edits::make(nemesis)?;
    for _ in 0..6 {
        let mut far = nemesis.machines_with(2, Etcd);
        far.extend(nemesis.machines_with(1, Gateway));
        for machine in old {
            if nemesis.rng.u8(..3) == 0 {
                go_back(nemesis, &[machine])?;
            }
        }
        if nemesis.rng.u8(..4) == 0 {
            nemesis.kill(&nemesis.nodes_on(&far[..1]));
        }
        nemesis.name_victim(format!("{far:?}"));
        nemesis.cluster.network.split(&far, MACHINES)?;
        nemesis.cluster.start_the_dead()?;
        nemesis.pause(0.5..6.0);
    }
    nemesis.heal()?;
    edits.require_kept(nemesis)
}

/// One machine is off. Another returns from an image, and must count again, as is shown by the loss of a third.
pub fn return_beside_majority(nemesis: &mut Nemesis) -> Result<()> {
    let voters = nemesis.machines_with(3, Etcd);
    let (old, off, last) = (&voters[..1], &voters[1..2], &voters[2..]);
    make_images(nemesis, old)?;
    nemesis.kill(&nemesis.nodes_on(off));
    let edits = Edits::make(nemesis)?;
    go_back(nemesis, old)?;
    nemesis.cluster.start_those(|node| old.contains(&node.machine))?;
    require_admissions(nemesis, off)?;
    ensure!(nemesis.verify(REFILLED), "the cluster did not become whole without one machine");
    nemesis.kill(&nemesis.nodes_on(last));
    nemesis.hold();
    nemesis.heal()?;
    edits.require_kept(nemesis)
}

/// All answer, so nobody may wait for an operator. The two that know least have a start on the others.
pub fn restart_with_two_images(nemesis: &mut Nemesis) -> Result<()> {
    let voters = voters_by_ledger(nemesis)?;
    let (old, stale) = (&voters[..2], &voters[2..3]);
    make_images(nemesis, old)?;
    nemesis.kill(&nemesis.nodes_on(stale));
    let edits = Edits::make(nemesis)?;
    nemesis.hold();
    kill_everything(nemesis)?;
    go_back(nemesis, old)?;
    nemesis.cluster.start_those(|node| !voters[3..].contains(&node.machine))?;
    nemesis.pause(TO_TAKE_OVER);
    nemesis.cluster.start_the_dead()?;
    edits.require_kept(nemesis)
}

/// Everything restarts but one machine, and another is on an image. An operator releases them, which may undo nothing.
pub fn release_with_an_image(nemesis: &mut Nemesis) -> Result<()> {
    let voters = voters_by_ledger(nemesis)?;
    let (old, away) = (&voters[..1], &voters[1..2]);
    make_images(nemesis, old)?;
    let edits = Edits::make(nemesis)?;
    nemesis.hold();
    kill_everything(nemesis)?;
    go_back(nemesis, old)?;
    nemesis.cluster.start_those(|node| !away.contains(&node.machine))?;
    recover_as_advised(nemesis);
    require_admissions(nemesis, away)?;
    nemesis.hold();
    nemesis.cluster.start_the_dead()?;
    edits.require_kept(nemesis)
}

/// Every member of etcd goes back, or loses its disk, under nodes that run on or that all restart too.
pub fn lose_registry(nemesis: &mut Nemesis, harm: fn(&Path) -> Result<()>, restarts: bool) -> Result<()> {
    let etcd = nemesis.all(|node| node.role == Etcd);
    copy_disks(nemesis, &etcd)?;
    let edits = Edits::make(nemesis)?;
    nemesis.kill(&nemesis.all(|node| restarts || node.role == Etcd));
    etcd.iter().try_for_each(|&member| harm(&nemesis.cluster.nodes[member].folder))?;
    nemesis.victims.clear();
    nemesis.cluster.start_the_dead()?;
    nemesis.hold();
    edits.require_kept(nemesis)
}

/// The machines that have etcd and a controller, beginning with as many of one ledger's members as can be.
pub fn voters_by_ledger(nemesis: &mut Nemesis) -> Result<Vec<usize>> {
    let mut machines = nemesis.machines_with(usize::MAX, Etcd);
    let members = nemesis.cluster.ledgers()?.into_iter().map(|ledger| ledger.members());
    let trios = members.map(|members| members.map(|member| nemesis.cluster.nodes[member].machine));
    let with_etcd = |trio: &[usize; 3]| trio.iter().filter(|machine| machines.contains(machine)).count();
    let trio = trios.max_by_key(with_etcd).context("there is no ledger")?;
    machines.sort_by_key(|machine| !trio.contains(machine));
    Ok(machines)
}

fn make_images(nemesis: &mut Nemesis, machines: &[usize]) -> Result<()> {
    copy_disks(nemesis, &nemesis.nodes_on(machines))
}

/// All as of one moment.
fn copy_disks(nemesis: &mut Nemesis, nodes: &[usize]) -> Result<()> {
    let folders = Vec::from_iter(nodes.iter().map(|&node| nemesis.cluster.nodes[node].folder.clone()));
    nodes.iter().for_each(|&node| nemesis.cluster.nodes[node].signal(Signal::STOP));
    nemesis.pause(0.02..0.03);
    let copied = disks::at_once(&folders, disks::make_image);
    nodes.iter().for_each(|&node| nemesis.cluster.nodes[node].signal(Signal::CONT));
    copied
}

/// They are left dead.
fn go_back(nemesis: &mut Nemesis, machines: &[usize]) -> Result<()> {
    let nodes = nemesis.nodes_on(machines);
    nemesis.kill(&nodes);
    nodes.iter().try_for_each(|&node| disks::return_to_image(&nemesis.cluster.nodes[node].folder))
}

/// Every voter must soon count, but for those on the machines that are `away`.
fn require_admissions(nemesis: &mut Nemesis, away: &[usize]) -> Result<()> {
    let (began, mut present) = (Instant::now(), nemesis.machines_with(usize::MAX, Etcd));
    present.retain(|machine| !away.contains(machine));
    loop {
        let is_late = began.elapsed() > ADMITTED;
        match nemesis.cluster.require_voters(&present) {
            Err(_) if !is_late => nemesis.pause(0.2..0.3),
            outcome => return outcome.context("a voter waited with no need"),
        }
    }
}

/// What the cluster said of its app after some changes, which no image has.
struct Edits(String);

impl Edits {
    /// Revokes the key that an earlier fault made, if there is one, makes another, and deploys.
    fn make(nemesis: &mut Nemesis) -> Result<Edits> {
        let key = nemesis.cluster.hence(&["key", APP, "--new"])?;
        nemesis.spare_key.replace(key).map(|last| nemesis.cluster.revoke(&last)).transpose()?;
        nemesis.cluster.deploy(APP, nemesis.rng.u64(..1 << 32))?;
        nemesis.cluster.code_and_keys().map(Edits)
    }

    /// For a cluster that has been healed.
    fn require_kept(self, nemesis: &mut Nemesis) -> Result<()> {
        require_admissions(nemesis, &[])?;
        // After an edit, the registry has the map that the controllers go by.
        nemesis.cluster.scale(nemesis.cluster.layout.executors)?;
        let now = nemesis.cluster.code_and_keys()?;
        ensure!(now == self.0, "edits were undone: the app had {}, and now has {now}", self.0);
        Ok(())
    }
}
