//! Waiting for the backup to have all that has been acknowledged, as before it or its cluster is stopped.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hence_wire::backup::Target;
use hence_wire::level::{Level, Since};
use hence_wire::map::{Map, Role};
use hence_wire::message::admin::{Edit, Status};
use hence_wire::message::control::Detail;

use super::{Location, ON_DAMAGE, obstacle};
use crate::cluster::Cluster;
use crate::local::{Kind, Local};
use crate::terminal::{print, wait};

/// A wait ends once every writer has been failing for this long.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long `stop` and `down` wait for a backup that gets no further.
const STOP_PATIENCE: Duration = Duration::from_secs(60);
const DOWN_PATIENCE: Duration = Duration::from_secs(10);

/// Waits until all that has been acknowledged can be restored. If the writers keep failing, or the backup gets no further within
/// `patience`, it returns the status that says why.
pub fn catch_up(cluster: &Cluster, target: &Target, patience: Duration) -> Result<Option<Status>> {
    let (mut failing_since, mut held_up) = (None, None);
    let (mut cuts, mut reached, mut moved) = (Vec::new(), None, Instant::now());
    cluster.hurry_backup();
    wait("Backing up", Duration::MAX, || {
        let status = cluster.status()?;
        ensure!(
            status.map.backup.as_ref().is_some_and(|it| it.id == target.id),
            "the backup has been stopped"
        );
        if let Some(progress) = status.backup.progress {
            // The cut after the one that it finds may have been chosen already, but not the one after that.
            if cuts.last() < Some(&progress.head) {
                cuts.push(progress.head);
            }
            if cuts.get(2).is_some_and(|&cut| progress.latest >= cut) {
                return Ok(None);
            }
            if reached.replace((progress.latest, progress.imaged)) != reached {
                moved = Instant::now();
            }
        }
        let mut writers = status.roles.iter().filter(|role| role.role == Role::Controller && role.up);
        let failed = Vec::from_iter(status.backup.failures.iter().map(|(node, _)| *node));
        let all_fail = !failed.is_empty() && writers.all(|writer| failed.contains(&writer.node));
        failing_since = all_fail.then(|| failing_since.unwrap_or_else(Instant::now));
        if moved.elapsed() > patience || failing_since.is_some_and(|since| since.elapsed() > FAILURE_TIMEOUT)
        {
            held_up = Some(status);
            return Ok(None);
        }
        Ok(Some(obstacle(&status)))
    })?;
    Ok(held_up)
}

/// Whether the backup is that of another history, and so not this cluster's to bring up to date.
fn has_diverged(status: &Status) -> bool {
    status.backup.progress.is_none()
        && status.backup.failures.iter().any(|(_, why)| why == hence_backup::DIVERGED)
}

/// Whether a backup that is held up has every record all the same. That takes the word of a live member of each ledger.
fn has_every_record(status: &Status, target: &Target) -> bool {
    let backup = Location::new(&target.to, Some(target)).and_then(|it| it.open()).ok();
    let own = backup.filter(|it| it.id() == target.label && it.is_in_history_of(&status.map));
    let Some(window) = own.and_then(|it| it.window().ok()) else { return false };
    (0..).zip(&status.map.ledgers).all(|(ledger, epoch)| {
        let members = status
            .roles
            .iter()
            .filter(|it| it.up && epoch.members.iter().any(|member| member.node == it.node));
        let ends = members.filter_map(|member| match &member.report.detail {
            Detail::Ledger(logs) => logs.iter().find(|log| log.ledger == ledger).map(|log| log.last),
            _ => None,
        });
        ends.max().is_some_and(|end| end <= window.latest.time)
    })
}

/// Comes before what only a backup can undo. Until the backup has the app's code, only controllers' memory would.
pub fn await_backup(cluster: &Cluster) -> Result<()> {
    let status = cluster.status()?;
    let Some(target) = status.map.backup.as_ref().filter(|_| !has_diverged(&status)) else { return Ok(()) };
    match catch_up(cluster, target, STOP_PATIENCE)? {
        Some(held_up) => bail!(
            "the backup is behind, and could not undo this: {}. Run this again once it goes on, or after `hence backup stop --force`",
            obstacle(&held_up)
        ),
        None => Ok(()),
    }
}

pub fn stop(cluster: &Cluster, force: bool) -> Result<()> {
    let status = cluster.status()?;
    let Some(target) = &status.map.backup else {
        print("No backup is running");
        return Ok(());
    };
    let waits = !force && !has_diverged(&status);
    if waits && let Some(damage) = &status.backup.damage {
        bail!("{damage}; {ON_DAMAGE}");
    }
    if waits && let Some(held_up) = catch_up(cluster, target, STOP_PATIENCE)? {
        bail!(
            "the backup lacks the latest writes, and is left running: {}. Run this again once it goes on, or with --force to do \
             without them",
            obstacle(&held_up)
        );
    }
    end(cluster, &status.map, target)?;
    let lack = if waits { "" } else { "; it may be behind, and lack the latest writes" };
    print(format!("Stopped backing up to {}{lack}", target.to));
    Ok(())
}

/// Stops this backup, and fails if another has taken its place.
pub fn end(cluster: &Cluster, map: &Map, target: &Target) -> Result<()> {
    let edit = if map.level >= Level(2) { Edit::StopBackup(Since(target.id)) } else { Edit::Backup(None) };
    cluster.edit(edit).map(drop)
}

/// If a cluster that is about to be stopped has a backup, stops its gateways and waits until the backup has all that they have
/// acknowledged. It fails unless that is known to be so.
pub fn finish_before_down(local: &Local) -> Result<()> {
    let cluster = local.cluster;
    if !local.is_running() {
        return Ok(());
    }
    let saved =
        || crate::cluster::maps::saved_map(&Vec::from_iter(local.plan.nodes(&cluster.dir))).ok().flatten();
    let Some(target) = cluster.running_controllers_map().ok().or_else(saved).and_then(|map| map.backup)
    else {
        return Ok(());
    };
    local
        .plan
        .nodes
        .iter()
        .filter(|node| matches!(node.kind, Kind::Serving | Kind::Gateway))
        .try_for_each(|node| local.stop(node))?;
    match catch_up(cluster, &target, DOWN_PATIENCE) {
        Ok(Some(status))
            if status.frontier_age < DOWN_PATIENCE / 2 || !has_every_record(&status, &target) =>
        {
            bail!(
                "the cluster is stopped, but its backup lacks the latest writes, for all that is known, so keep its folder: {}",
                obstacle(&status)
            )
        }
        Ok(_) => Ok(()),
        Err(error) => Err(error.context(
            "the cluster is stopped, but its backup may lack the latest writes, so keep its folder",
        )),
    }
}
