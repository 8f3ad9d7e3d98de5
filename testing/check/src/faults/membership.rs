//! Faults in which nodes are not where, or not who, the cluster took them to be.

use anyhow::{Context, Result, ensure};

use super::catalogue::REFILLED;
use super::cluster::{Role::*, ZONES};
use super::harms::{kill_everything, retire};
use super::registry::recover_as_advised;
use super::{Nemesis, disks, imports};

/// A ledger's leader is cut off and given up, and a machine that stood by joins under its name. Then the cut heals.
pub fn replace_by_name(nemesis: &mut Nemesis) -> Result<()> {
    let old = nemesis.any_ledger()?.leader;
    let nodes = &mut nemesis.cluster.nodes;
    let stands_by = nodes.iter().position(|node| !node.member && node.zone() == nodes[old].zone());
    let new = stands_by.context("no machine stands by")?;
    let name = nodes[old].name.clone();
    let unused_name = std::mem::replace(&mut nodes[new].name, name);
    (nodes[old].member, nodes[old].may_stop, nodes[new].member) = (false, true, true);
    let machine = nodes[old].machine;

    nemesis.cut_off(&[machine], 100, 100)?;
    nemesis.hold();
    nemesis.cluster.start_the_dead()?;
    nemesis.verify(REFILLED);
    nemesis.cluster.network.heal()?;
    nemesis.pause(10.0..11.0);
    let old = &mut nemesis.cluster.nodes[old];
    let has_stopped = !old.is_running();
    old.kill();
    old.name = unused_name;
    disks::wipe(&old.folder)?;
    ensure!(has_stopped, "a node ran on beside the one that had taken its name");
    Ok(())
}

/// Two zones' machines get a second storage node each, and the third zone's storage is lost and made up for.
/// Then all disks of two machines are wiped: those that have every copy of most ranges, which must be none.
pub fn wipe_machines_with_two_nodes(nemesis: &mut Nemesis) -> Result<()> {
    let (zone, first_added) = (nemesis.rng.usize(..ZONES.len()), nemesis.cluster.nodes.len());
    let mut machines = nemesis.machines_with(usize::MAX, Storage);
    machines.retain(|machine| machine % ZONES.len() != zone);
    machines.iter().try_for_each(|&machine| nemesis.cluster.add_second_storage(machine))?;
    nemesis.cluster.start_the_dead()?;
    // An import is in no ledger, so only the stores' copies can bring it back.
    imports::import(nemesis)?;
    wipe_storage(nemesis, nemesis.all(|node| node.zone() == zone))?;
    nemesis.pause(12.0..14.0);
    ensure!(nemesis.verify(REFILLED), "a zone's storage was not made up for");

    let ranges = nemesis.cluster.machines_of_ranges()?;
    let pairs = machines.iter().flat_map(|&one| machines.iter().map(move |&other| [one, other]));
    let pairs = pairs.filter(|[one, other]| one % ZONES.len() != other % ZONES.len());
    let held_alone = |pair: &[usize; 2]| {
        ranges.iter().filter(|range| range.iter().all(|machine| pair.contains(machine))).count()
    };
    let worst = pairs.max_by_key(held_alone).context("one zone has all storage")?;
    wipe_storage(nemesis, nemesis.nodes_on(&worst))?;
    nemesis.cluster.start_the_dead()?;
    ensure!(nemesis.verify(REFILLED), "two machines' storage was not made up for");
    retire(nemesis, &Vec::from_iter(first_added..nemesis.cluster.nodes.len()))?;
    nemesis.cluster.nodes.truncate(first_added);
    Ok(())
}

fn wipe_storage(nemesis: &mut Nemesis, mut nodes: Vec<usize>) -> Result<()> {
    nodes.retain(|&node| nemesis.cluster.nodes[node].role == Storage);
    nemesis.kill(&nodes);
    nodes.iter().try_for_each(|&node| disks::wipe(&nemesis.cluster.nodes[node].folder))
}

/// Everything restarts but a machine of a ledger's member. The two others have every write, so recovery may lose none.
pub fn recover_without_member(nemesis: &mut Nemesis) -> Result<()> {
    let member = nemesis.any_ledger()?.members()[nemesis.rng.usize(..3)];
    let away = nemesis.cluster.nodes[member].machine;
    kill_everything(nemesis)?;
    nemesis.name_victim(format!("without machine {away}"));
    nemesis.cluster.start_those(|node| node.machine != away)?;
    recover_as_advised(nemesis);
    ensure!(nemesis.verify(REFILLED), "the cluster did not become whole without the machine");
    Ok(())
}
