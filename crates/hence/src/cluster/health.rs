//! What a controller's view of the cluster means for the people who run it.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::Time;
use hence_store::Lost;
use hence_wire::clock::MAX_STEP;
use hence_wire::import::{Import, Phase};
use hence_wire::map::Role;
use hence_wire::message::admin::{RoleStatus, Status};
use hence_wire::message::control::Detail;

/// A frontier that has stood still for this long is held up by more than a failover.
const STALLED: Duration = Duration::from_secs(2);

pub const BEING_RESTORED: &str = "`hence restore` to finish; if that has stopped, run it again";

/// Says where builds with different messages have lately refused each other, if they have.
pub fn mixed_builds(status: &Status) -> Option<String> {
    let running = || status.roles.iter().filter(|role| role.up);
    let refused: BTreeSet<&str> =
        running().flat_map(|role| &role.report.other_builds).map(String::as_str).collect();
    let name = |peer: &str| {
        let mut nodes = status.map.nodes.values();
        let node = nodes.find(|node| node.roles.values().any(|address| address.to_string() == peer));
        node.map_or(peer.into(), |node| node.name.clone())
    };
    let names = Vec::from_iter(refused.into_iter().map(name).collect::<BTreeSet<String>>());
    (!names.is_empty()).then(|| {
        format!(
            "another build of hence, with different messages, is being refused ({}). Its data is unharmed: \
             run a release that knows the cluster's level on every node and for every command",
            names.join(", ")
        )
    })
}

/// The roles that have fallen silent in a process whose other roles have not.
pub fn stuck_roles(status: &Status) -> impl Iterator<Item = &RoleStatus> {
    let up = status.roles.iter().filter(|role| role.up);
    let running: BTreeSet<_> = up.map(|role| (role.node, role.pid)).collect();
    status.roles.iter().filter(move |role| !role.up && running.contains(&(role.node, role.pid)))
}

/// What the nodes that are up say they are waiting for. Among mixed builds only that is said, as a
/// node cannot tell a peer that it refuses from one that is gone, and would give harmful advice.
pub fn complaints(status: &Status) -> Vec<String> {
    if let Some(mixed) = mixed_builds(status) {
        return vec![mixed];
    }
    let mut complaints = Vec::from_iter(status.map.restoring.map(|_| BEING_RESTORED.into()));
    let is_founded = !status.map.ranges.is_empty() && status.map.ledgers.iter().all(|epoch| epoch.number > 0);
    // Its stores and ledgers take what they have yet to be sent for lost, and their advice would do harm.
    if status.map.restoring.is_some() && is_founded && status.frontier_age < STALLED {
        return complaints;
    }
    for role in status.roles.iter().filter(|role| role.up) {
        let name = &status.map.nodes[&role.node].name;
        complaints.extend(role.report.waiting_for.iter().map(|what| format!("{name}: {what}")));
    }
    for stuck in stuck_roles(status) {
        let (name, role) = (&status.map.nodes[&stuck.node].name, crate::node::role_name(stuck.role));
        complaints.push(format!("{name}: its {role} is stuck: restart the node if that lasts"));
    }
    complaints
}

/// Returns what the nodes that are up want an operator to know, though they go on regardless.
pub fn warnings(status: &Status) -> Vec<String> {
    let mut warnings = Vec::new();
    for role in status.roles.iter().filter(|role| role.up) {
        let name = &status.map.nodes[&role.node].name;
        warnings.extend(role.report.warnings.iter().map(|what| format!("{name}: {what}")));
    }
    warnings.extend(unfinished_import(&status.map));
    let converting = status.map.apps.iter().filter(|(_, app)| hence_jobs::old_expiries::may_be_in(app));
    warnings.extend(
        converting.map(|(app, _)| format!("{app} gets no executor until its expiries have been converted")),
    );
    warnings.extend(status.map.deletions.unfinished.iter().map(|(app, deletion)| deletion.advice(app)));
    warnings
        .extend(lost_keys(status, &Lost::of(status)).map(|lost| format!("{lost}; see `hence storage lost`")));
    warnings
}

/// Says how much has no good copy, if anything, and which stores may yet have one.
pub fn lost_keys(status: &Status, lost: &Lost) -> Option<String> {
    let (count, percent) = (lost.spans().len(), 100.0 * lost.fraction());
    let share = if percent < 0.001 { "under 0.001".into() } else { format!("{percent:.3}") };
    let mut text = format!("{count} spans of ids ({share}% of all possible ids) have no good copy");
    if !lost.unheard.is_empty() {
        let names = Vec::from_iter(lost.unheard.iter().map(|node| status.map.nodes[node].name.as_str()));
        text += &format!(" on the stores that are up, but there may be one on {}", names.join(", "));
    }
    if !lost.files.is_empty() {
        let name = |(node, file): &(_, String)| {
            format!("{file} on {}", status.map.nodes.get(node).map_or("a store", |node| &node.name))
        };
        let examples = Vec::from_iter(lost.files.iter().take(3).map(name)).join(", ");
        text += &format!(
            ". That counts every id in the span of {} tables whose index cannot be read (such as {examples}), though most may \
             have sound rows in other files",
            lost.files.len()
        );
    }
    (!lost.is_empty() && status.map.restoring.is_none()).then_some(text)
}

fn unfinished_import(map: &hence_wire::map::Map) -> Option<String> {
    let Import { app, ends, phase, .. } = map.import.as_ref().filter(|import| !import.is_over())?;
    let state = match (phase, ends.iter().filter(|end| end.is_none()).count()) {
        (Phase::Staging, 0) if map.backup.is_some() => {
            "has been sent, and waits for every replica to prepare it, and the backup to copy it".into()
        }
        (Phase::Staging, 0) => "has been sent, and waits for every replica to prepare it".into(),
        (Phase::Staging, unended) => format!("has {unended} of {} parts still to be sent", ends.len()),
        _ => return Some(format!("an import into {app} is being committed")),
    };
    Some(format!(
        "an import into {app} {state}, and ranges are not balanced meanwhile; if its command has \
         stopped, run that again, or `hence import {app} --abort`"
    ))
}

/// Why a request might not be answered yet. Once the frontier has passed `since`, every ledger has
/// shown that it works.
pub fn obstacle_to_serving(status: &Status, since: Time) -> Option<String> {
    let ready =
        |role| status.roles.iter().filter(move |its| its.role == role && its.up && its.map_version > 0);
    let copies: Vec<_> = (ready(Role::Store).map(|store| &store.report.detail))
        .flat_map(|detail| if let Detail::Store(ranges) = detail { &ranges[..] } else { &[] })
        // A damaged copy serves the rest of its range, and what is lost has a warning of its own.
        .filter(|copy| copy.durable.is_some() || copy.is_damaged)
        .collect();
    let held =
        |range: &hence_wire::map::Range| copies.iter().any(|copy| copy.span.contains(range.span.first));

    let obstacle = if status.frontier <= since {
        "the ledgers are not all closing time".into()
    } else if status.map.ranges.is_empty() || !status.map.ranges.iter().all(held) {
        "some keys have no store".into()
    } else if status.date.is_none() {
        let reason = ready(Role::Controller).find_map(|its| its.report.waiting_for.last());
        return Some(format!("the controllers wait for {}", reason.map_or("the date", String::as_str)));
    } else if status.date > Some(status.frontier + MAX_STEP) {
        "the ledgers do not have the date".into()
    } else {
        let mut needed = [Role::Relay, Role::Agent, Role::Gateway].into_iter();
        let lacking = needed.find(|&role| !ready(role).any(|its| its.report.waiting_for.is_empty()))?;
        format!("no {} is ready", crate::node::role_name(lacking))
    };
    Some(match complaints(status).first() {
        Some(complaint) => format!("{obstacle} ({complaint})"),
        None => obstacle,
    })
}

/// Why a cluster that has served turns writes away, or leaves them waiting, if it does.
pub fn obstacle_to_writing(status: &Status) -> Option<String> {
    if status.frontier_age > STALLED {
        return Some(format!("some ledger has closed no time for {} s", status.frontier_age.as_secs()));
    }
    let mut ledgers = (status.roles.iter().filter(|role| role.up))
        .flat_map(|role| if let Detail::Ledger(ledgers) = &role.report.detail { &ledgers[..] } else { &[] });
    ledgers.find_map(|it| Some(format!("ledger {} refuses writes: {}", it.ledger, it.refusal.as_ref()?)))
}
