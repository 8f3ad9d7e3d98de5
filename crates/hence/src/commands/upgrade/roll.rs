//! Restarting a cluster one zone at a time.
//!
//! **A zone is stopped only while the cluster is whole**, so that its absence is the only fault.

use std::time::Duration;

use anyhow::Result;
use hence_causal::Time;
use hence_wire::map::{COPIES, Role};
use hence_wire::message::admin::{RoleStatus, Status};
use hence_wire::message::control::Detail;
use itertools::Itertools;

use crate::cluster::{Cluster, complaints, obstacle_to_serving};
use crate::commands::etcd::Shortfall;
use crate::commands::up::started_but_unheard;
use crate::commands::verify::ledger_in_need;
use crate::local::{Condition, Local, Planned, Started};
use crate::terminal::{print, wait};

/// Time for executors to move back to the machines that have restarted, and for their caches to take in the busiest keys.
pub const SETTLE_S: u32 = 5;
const LOCAL_PATIENCE: Duration = Duration::from_secs(120);

/// Restarts every node of a local cluster on this build, beginning with those that are not running.
pub fn roll(local: &Local) -> Result<()> {
    let nodes = local.plan.nodes.iter().cloned();
    let (running, others): (Vec<_>, Vec<_>) =
        nodes.partition(|it| matches!(local.condition(it), Condition::Running(_)));
    others.iter().try_for_each(|node| local.stop(node))?;
    start(local, &others)?;
    let zones = running.into_iter().into_group_map_by(|node| local.plan.node(node, &local.cluster.dir).zone);
    for (turn, (zone, nodes)) in zones.into_iter().sorted_by(|a, b| a.0.cmp(&b.0)).enumerate() {
        if turn > 0 {
            settle(local.cluster, SETTLE_S, None, LOCAL_PATIENCE)?;
        }
        local.stop_in_order(&nodes)?;
        start(local, &nodes)?;
        print(format!("Restarted zone {zone}"));
    }
    Ok(())
}

fn start(local: &Local, nodes: &[Planned]) -> Result<()> {
    let started = local.start(&local.startable(nodes)?)?;
    wait_until_whole(local.cluster, started, None, LOCAL_PATIENCE)
}

/// Leaves a cluster that is whole alone for a while, and returns once it is still whole.
pub fn settle(cluster: &Cluster, seconds: u32, serving: Option<usize>, patience: Duration) -> Result<()> {
    std::thread::sleep(Duration::from_secs(seconds.into()));
    wait_until_whole(cluster, Started::default(), serving, patience)
}

/// Returns once a zone may be stopped. `serving` is how many serving machines there should be, if that is known.
pub fn wait_until_whole(
    cluster: &Cluster,
    mut started: Started,
    serving: Option<usize>,
    patience: Duration,
) -> Result<()> {
    let (mut first_frontier, before) = (None, super::serving::counted_before_upgrade(&cluster.dir)?);
    wait("Waiting until the cluster is whole", patience, || {
        started.check()?;
        Ok(match cluster.status() {
            Ok(_) if Shortfall::of(cluster).is_some() => Some("a member of etcd is down".into()),
            Ok(status) => {
                let since = *first_frontier.get_or_insert(status.frontier);
                started_but_unheard(&status, &started)
                    .or_else(|| shortcoming(&status, since))
                    .or_else(|| super::serving::absence(&status, serving, &before))
            }
            Err(error) => Some(error.to_string()),
        })
    })?;
    cluster.await_controllers()
}

/// What the cluster lacks. The ledgers and every store must have got past `since`, which was the frontier a moment ago.
fn shortcoming(status: &Status, since: Time) -> Option<String> {
    let name = |role: &RoleStatus| &status.map.nodes[&role.node].name;
    if let Some(absent) = status.roles.iter().find(|role| !role.up || role.map_version == 0) {
        return Some(format!("{} is down", name(absent)));
    }
    if let Some(behind) = status.roles.iter().find(|role| !has_caught_up(role, status, since)) {
        return Some(format!("{} is catching up", name(behind)));
    }
    let short = status.map.ledgers.iter().position(|epoch| epoch.members.len() < COPIES);
    (obstacle_to_serving(status, since).or_else(|| complaints(status).into_iter().next()))
        .or_else(|| short.map(|ledger| format!("ledger {ledger} lacks a member")))
        .or_else(|| ledger_in_need(status))
}

fn has_caught_up(role: &RoleStatus, status: &Status, since: Time) -> bool {
    match &role.report.detail {
        Detail::Ledger(ledgers) => ledgers.iter().all(|ledger| !ledger.is_sealed),
        _ if role.role != Role::Store => true,
        Detail::Store(copies) => {
            // One that is damaged will not get better by waiting.
            let whole =
                Vec::from_iter(copies.iter().filter(|copy| copy.durable.is_some() || copy.is_damaged));
            let mut own =
                status.map.ranges.iter().filter(|range| range.replicas.contains(&role.node)).peekable();
            let is_current = role.report.missing.as_ref().is_some_and(|it| it.frontier > since);
            (is_current || own.peek().is_none())
                && own.all(|range| whole.iter().any(|copy| copy.span.contains(range.span.first)))
        }
        _ => false,
    }
}
