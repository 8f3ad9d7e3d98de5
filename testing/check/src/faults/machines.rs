//! Faults of a machine's hardware: its disk, its power and its clock.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::io::Errno;

use super::Nemesis;
use super::cluster::{Role::*, ZONES};
use super::hardware::Condition;
use crate::history::{Drought, Event};
use crate::record::Phase;

const SLOW: Condition = Condition { sync_us: 600_000, write_us_per_kib: 500, ..Condition::SOUND };
pub const HUNG: Condition = Condition { hangs: true, ..Condition::SOUND };
/// How long a node may take to notice that its disk fails.
const NOTICE: Duration = Duration::from_secs(10);

pub fn slow_disk(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    spoil_disk(nemesis, node, SLOW)
}

pub fn hang_disk(nemesis: &mut Nemesis, node: usize) -> Result<()> {
    spoil_disk(nemesis, node, HUNG)
}

fn spoil_disk(nemesis: &mut Nemesis, node: usize, condition: Condition) -> Result<()> {
    nemesis.tamper(&[node], condition)?;
    nemesis.hold();
    Ok(())
}

pub fn fail_disk(nemesis: &mut Nemesis) -> Result<()> {
    let error = Errno::IO;
    let victim = nemesis.any_ledger()?.members()[nemesis.rng.usize(..3)];
    nemesis.cluster.nodes[victim].may_stop = true;
    spoil_disk(nemesis, victim, Condition { sync_error: error.raw_os_error(), ..Condition::SOUND })?;
    let deadline = Instant::now() + NOTICE;
    while nemesis.cluster.nodes[victim].is_running() {
        ensure!(Instant::now() < deadline, "the node went on with a disk that fails");
        nemesis.pause(0.1..0.2);
    }
    nemesis.cluster.nodes[victim].require_last_words(&error.to_string())
}

/// Every sync says that there is no room. The node must stay up, but no ledger may go on counting on it.
pub fn refuse_syncs(nemesis: &mut Nemesis) -> Result<()> {
    let victim = nemesis.any_ledger()?.members()[nemesis.rng.usize(..3)];
    spoil_disk(nemesis, victim, Condition { sync_error: Errno::NOSPC.raw_os_error(), ..Condition::SOUND })?;
    let deadline = Instant::now() + NOTICE;
    while nemesis.cluster.ledgers()?.iter().any(|ledger| ledger.members().contains(&victim)) {
        ensure!(Instant::now() < deadline, "a ledger kept a member that cannot sync");
        nemesis.pause(0.1..0.2);
    }
    // Asking for the ledgers waits while one is short of a member, and that time counts too.
    ensure!(Instant::now() < deadline, "a member that cannot sync was replaced too late");
    // If it has ended by itself, the healing reports that.
    Ok(())
}

/// Every store's reads fail, or this share of them. No byte changes, so nothing may be lost.
pub fn fail_reads(nemesis: &mut Nemesis, failing_reads_percent: i64) -> Result<()> {
    // An import puts rows on the disks, and empties the caches.
    super::imports::import(nemesis)?;
    let stores = nemesis.all(|node| node.role == Storage);
    nemesis.tamper(&stores, Condition { failing_reads_percent, ..Condition::SOUND })?;
    // This makes every store read its rows, whatever the clients ask for.
    let verified = nemesis.cluster.hence_within(Duration::from_secs(2), &["verify"]);
    nemesis.hold();
    ensure!(failing_reads_percent < 100 || verified.is_err(), "verify passed though no store could read");
    Ok(())
}

/// The stores also start while they can read nothing, not even their manifests.
pub fn fail_reads_and_restart(nemesis: &mut Nemesis) -> Result<()> {
    fail_reads(nemesis, 100)?;
    nemesis.kill(&nemesis.all(|node| node.role == Storage));
    nemesis.cluster.start_the_dead()?;
    nemesis.hold();
    Ok(())
}

/// The operator deletes what is listed as lost just after the errors have passed. Nothing is lost, so no key may be emptied.
pub fn fail_reads_and_recover(nemesis: &mut Nemesis) -> Result<()> {
    fail_reads(nemesis, 100)?;
    nemesis.heal()?;
    match super::losses::delete_lost(nemesis) {
        Err(error) if format!("{error:#}").contains("nothing was deleted") => Ok(()),
        outcome => outcome,
    }
}

/// Every ledger node starts while it can read none of its files. No byte changes, so none may stop or lose anything.
pub fn fail_ledgers_reads(nemesis: &mut Nemesis) -> Result<()> {
    let storage = nemesis.all(|node| node.role == Storage);
    nemesis
        .tamper(&storage, Condition { failing_reads_percent: 100, fails_ledger: true, ..Condition::SOUND })?;
    nemesis.hold();
    nemesis.kill(&storage);
    nemesis.cluster.start_the_dead()?;
    nemesis.hold();
    Ok(())
}

/// Two disks are not enough, even those of a leader and its backup.
pub fn hang_all_disks_but_two(nemesis: &mut Nemesis) -> Result<()> {
    let sound = nemesis.any_ledger()?.members();
    drought(nemesis, &sound[..2])
}

/// Nor are three in one zone, once storage has grown to that many.
pub fn hang_all_disks_but_a_zones(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.hold();
    let zone = nemesis.rng.usize(..ZONES.len());
    drought(nemesis, &nemesis.all(|node| node.zone() == zone))?;
    nemesis.heal()
}

/// While only these nodes can sync, no write can be saved as promised, so none may be acknowledged.
fn drought(nemesis: &mut Nemesis, sound: &[usize]) -> Result<()> {
    // Otherwise every writer would be stuck on a write that began too early to count.
    nemesis.lull();
    let mut others = nemesis.all(|node| node.role == Storage);
    others.retain(|node| !sound.contains(node));
    nemesis.tamper(&others, HUNG)?;
    let from = nemesis.recording.now();
    nemesis.clients.set_phase(Phase::Usual);
    nemesis.hold();
    nemesis.recording.add(&Event::Drought(Drought { from, until: nemesis.recording.now() }));
    nemesis.require_explanation()
}

pub fn lose_power_in_zone(nemesis: &mut Nemesis) -> Result<()> {
    let zone = nemesis.any_zone();
    lose_power(nemesis, &zone)?;
    nemesis.hold();
    Ok(())
}

pub fn lose_power(nemesis: &mut Nemesis, machines: &[usize]) -> Result<()> {
    lose_power_after(nemesis, machines, |nemesis| {
        nemesis.pause(1.0..2.0);
        Ok(())
    })
}

/// Only what is written during `meanwhile` can be lost.
pub fn lose_power_after(
    nemesis: &mut Nemesis,
    machines: &[usize],
    meanwhile: fn(&mut Nemesis) -> Result<()>,
) -> Result<()> {
    let victims = nemesis.nodes_on(machines);
    let storage = nemesis.all(|node| node.role == Storage && machines.contains(&node.machine));
    for &node in &storage {
        // Unequal, so that the members of a ledger are at different points.
        let sync_us = nemesis.rng.i64(0..40_000);
        nemesis.tamper(&[node], Condition { sync_us, lists_writes: true, ..Condition::SOUND })?;
    }
    meanwhile(nemesis)?;
    nemesis.kill(&victims);
    let (mut lost, rng) = (0, &mut nemesis.rng);
    for node in storage.iter().map(|&node| &nemesis.cluster.nodes[node]) {
        let survivors = |count| if rng.bool() { rng.usize(..=count) } else { 0 };
        lost += node.hardware.lose_unsynced_writes(&node.folder, survivors)?;
    }
    nemesis.victims = vec![format!("machines {machines:?}, {lost} writes undone")];
    Ok(())
}

/// A third of the machines, a leader's among them, first one way and then the other.
pub fn jump_clocks(nemesis: &mut Nemesis) -> Result<()> {
    let leader = nemesis.any_ledger()?.leader;
    let mut machines = vec![nemesis.cluster.nodes[leader].machine];
    machines.extend([Controller, Gateway].map(|role| nemesis.machines_with(1, role)[0]));
    let jump = 3600 * nemesis.rng.i64(2..12) * if nemesis.rng.bool() { 1 } else { -1 };
    for clock_ahead_s in [jump, -jump] {
        nemesis.tamper(&nemesis.nodes_on(&machines), Condition { clock_ahead_s, ..Condition::SOUND })?;
        nemesis.hold();
        // One that starts has nothing but the wrong clock to go by.
        nemesis.kill(&[leader]);
        nemesis.cluster.start_the_dead()?;
        nemesis.hold();
    }
    nemesis.victims = vec![format!("machines {machines:?}, {} hours", jump / 3600)];
    Ok(())
}

/// Some clients' clocks jump with all the machines', and they date their keys by them from that moment.
pub fn jump_clients_clocks_too(nemesis: &mut Nemesis) -> Result<()> {
    let clock_ahead_s = 3600 * nemesis.rng.i64(2..12) * if nemesis.rng.bool() { 1 } else { -1 };
    nemesis.tamper(&nemesis.all(|_| true), Condition { clock_ahead_s, ..Condition::SOUND })?;
    nemesis.clients.set_phase(Phase::ClockAhead { seconds: clock_ahead_s });
    nemesis.hold();
    // Those requests end before the clocks are put right.
    nemesis.lull();
    nemesis.victims = vec![format!("{} hours", clock_ahead_s / 3600)];
    Ok(())
}

/// Every machine's, first one way and then the other, and a leader dies each time. The clients' clock stays right.
pub fn jump_all_clocks(nemesis: &mut Nemesis) -> Result<()> {
    let jump = 3600 * nemesis.rng.i64(2..12) * if nemesis.rng.bool() { 1 } else { -1 };
    nemesis.clients.set_phase(Phase::Replaying);
    for clock_ahead_s in [jump, -jump] {
        let leader = nemesis.any_ledger()?.leader;
        nemesis.tamper(&nemesis.all(|_| true), Condition { clock_ahead_s, ..Condition::SOUND })?;
        nemesis.hold();
        nemesis.kill(&[leader]);
        nemesis.hold();
    }
    nemesis.victims = vec![format!("{} hours", jump / 3600)];
    Ok(())
}
