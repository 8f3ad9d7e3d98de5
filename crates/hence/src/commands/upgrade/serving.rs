//! Whether the serving machines have come back from a restart. They are guests, so a status lists only those that have.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use hence_wire::guest::is_guest;
use hence_wire::level::Level;
use hence_wire::map::Role;
use hence_wire::message::admin::Status;
use itertools::Itertools;

use crate::cluster::{SERVING_BEFORE, read_json, write_json};

const ADVICE: &str = "(if no more are to come, say how many to wait for with --serving N)";

/// How many of them each zone has.
pub type Census = BTreeMap<String, usize>;

fn census(status: &Status) -> Census {
    let nodes = status.roles.iter().filter(|it| it.up && is_guest(it.node)).map(|it| it.node).unique();
    nodes.map(|node| status.map.zone(node).to_owned()).counts().into_iter().collect()
}

/// Controllers of level 1 forget those that stop. So they are counted in the cluster's folder, unless the upgrade has begun.
pub fn count_before_upgrade(dir: &Path, status: &Status) -> Result<()> {
    if status.roles.iter().any(|it| it.up && it.report.level > Level(1)) {
        return Ok(());
    }
    write_json(&dir.join(SERVING_BEFORE), &census(status))
}

/// It is empty if they were not counted in this folder.
pub fn counted_before_upgrade(dir: &Path) -> Result<Census> {
    Ok(read_json(&dir.join(SERVING_BEFORE))?.unwrap_or_default())
}

/// Says which are absent. `wanted` is how many there should be, if the operator has said.
pub fn absence(status: &Status, wanted: Option<usize>, before: &Census) -> Option<String> {
    let up = |role| status.roles.iter().filter(move |it| it.role == role && it.up);
    if let Some(wanted) = wanted {
        let present = BTreeSet::from_iter(up(Role::Gateway).chain(up(Role::Agent)).map(|it| it.node)).len();
        return (present < wanted).then(|| format!("only {present} of {wanted} serving machines are up"));
    }
    // A controller that has restarted with them knows nothing of them, but the others do.
    let gauges = up(Role::Controller).flat_map(|it| &it.report.gauges);
    let away = gauges.filter(|(name, _)| name == "serving_machines_away").map(|it| it.1 as usize).max();
    if let Some(away @ 1..) = away {
        return Some(format!("{away} of the serving machines have stopped, and have not come back {ADVICE}"));
    }
    // Controllers of level 1 do not count them.
    if up(Role::Controller).all(|it| it.report.level > Level(1)) {
        return None;
    }
    let now = census(status);
    for (zone, &had) in before {
        let has = now.get(zone).copied().unwrap_or(0);
        if has < had {
            return Some(format!("only {has} of the {had} serving machines of zone {zone} are up {ADVICE}"));
        }
    }
    if !up(Role::Gateway).any(|it| is_guest(it.node)) {
        return None;
    }
    let zones = |role| BTreeSet::from_iter(up(role).map(|it| status.map.zone(it.node)));
    let bare = (&zones(Role::Store) - &zones(Role::Gateway)).pop_first();
    bare.map(|zone| format!("zone {zone} has no gateway {ADVICE}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hence_wire::guest::guest_id;
    use hence_wire::message::admin::RoleStatus;

    use super::*;
    use crate::cluster::tests::status_with_store;

    fn two_gateways_at_level_1() -> Status {
        let mut status = status_with_store(false, &[], 0);
        let (node, mut role) = (status.map.nodes[&1].clone(), status.roles[0].clone());
        role.report.level = Level(1);
        status.roles = vec![RoleStatus { role: Role::Controller, ..role.clone() }];
        for guest in [1, 2].map(guest_id) {
            Arc::make_mut(&mut status.map).nodes.insert(guest, node.clone());
            status.roles.push(RoleStatus { node: guest, role: Role::Gateway, ..role.clone() });
        }
        status
    }

    #[test]
    #[should_panic(expected = "it does not wait")]
    fn known_issue_an_absent_serving_machine_is_missed_if_none_were_counted_before_the_upgrade() {
        let mut status = two_gateways_at_level_1();
        status.roles.pop();
        status.roles[1].report.level = Level(2);
        assert!(absence(&status, None, &Census::new()).is_some(), "it does not wait");
    }

    #[test]
    fn a_zone_of_which_only_some_are_back_is_awaited_while_controllers_cannot_count_them() {
        let (dir, mut status) = (tempfile::tempdir().unwrap(), two_gateways_at_level_1());
        let check_and_wait = |status: &Status, wanted| {
            count_before_upgrade(dir.path(), status).unwrap();
            absence(status, wanted, &counted_before_upgrade(dir.path()).unwrap())
        };
        assert_eq!(check_and_wait(&status, None), None);
        status.roles.pop();
        status.roles[1].report.level = Level(2);
        assert!(check_and_wait(&status, None).unwrap().contains("only 1 of the 2"));
        assert_eq!(check_and_wait(&status, Some(1)), None);
        status.roles[0].report.level = Level(2);
        assert_eq!(check_and_wait(&status, None), None);
    }
}
