//! Whether the serving machines have come back from a restart. They are guests, so a status lists only those that have.

use std::collections::BTreeSet;

use hence_wire::guest::is_guest;
use hence_wire::level::Level;
use hence_wire::map::Role;
use hence_wire::message::admin::Status;

const ADVICE: &str = "(if no more are to come, say how many to wait for with --serving N)";

/// Says which are absent. `wanted` is how many there should be, if the operator has said.
pub fn absence(status: &Status, wanted: Option<usize>) -> Option<String> {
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
    if up(Role::Controller).all(|it| it.report.level > Level(1))
        || !up(Role::Gateway).any(|it| is_guest(it.node))
    {
        return None;
    }
    let zones = |role| BTreeSet::from_iter(up(role).map(|it| status.map.zone(it.node)));
    let bare = (&zones(Role::Store) - &zones(Role::Gateway)).pop_first();
    bare.map(|zone| format!("zone {zone} has no gateway {ADVICE}"))
}
