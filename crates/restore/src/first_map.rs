//! The map that a restored cluster is founded with.

use hence_backup::Plan;
use hence_causal::{Time, rules};
use hence_store::rebuild::Rebuild;
use hence_wire::import::{Import, Phase};
use hence_wire::index;
use hence_wire::level::Since;
use hence_wire::map::{App, Epoch, Map};
use hence_wire::restore::Restoring;

/// Adds what the backup says to `empty`, the map of a new cluster. That has its own nodes and settings, and its own
/// secret, which shuts out the old cluster's tokens, disks and nodes. `rows` are those at the cut.
pub fn first_map(empty: Map, plan: &Plan, rows: &Rebuild, restoring: Restoring) -> Map {
    assert_eq!(restoring.cut, plan.cut, "the ledgers begin where the rows end");
    let mut settings = plan.map.settings.clone();
    settings.change_to(empty.settings.clone());
    let mut apps = plan.map.apps.clone();
    apps.values_mut().for_each(|app| restore_app(app, plan.cut));
    // A deletion is unfinished unless the cut has its last record, and the map may be a little ahead of the cut.
    let mut deletions = plan.map.deletions.clone();
    if rules::holds(881) {
        deletions.rewind_to(plan.cut);
    }
    Map {
        settings,
        // A key or a guard finds its receipts by a hash, so there must be as many ledgers as before.
        ledgers: vec![
            Epoch { start: plan.cut, counts: plan.map.counts(), ..Epoch::default() };
            plan.map.ledgers.len()
        ],
        growths: plan.map.growths.clone(),
        rerouting: plan.map.rerouting,
        restoring: Some(restoring),
        restored_to: Since(Some(plan.map.restored_to.0.map_or(plan.cut, |earlier| earlier.min(plan.cut)))),
        apps,
        deletions,
        import: plan.map.import.clone().map(|import| concluded(import, rows, plan.cut)),
        ..empty
    }
}

/// The map of a cut may be a little ahead of its rows. So **a restored app forgets every claim that work on its rows is
/// finished.** Each such piece of work can be done again.
fn restore_app(app: &mut App, cut: Time) {
    // Jobs that ran after the cut would run again, and an operator may first want to mend what they did.
    app.jobs_paused |= hence_jobs::are_used_by(app) && rules::holds(686);
    // No request of earlier code can reach the new ledgers.
    app.retired.guard_change = None;
    // The map's versions begin again, and a later retirement must not pass for one of these.
    app.retired.mutations.values_mut().for_each(|it| it.version = 0);
    app.has_old_expiries = true;
    app.rewind_streams(cut);
    for phase in app.index_phases.values_mut() {
        if let index::Phase::Closed(mark) = *phase {
            *phase = index::Phase::Closing(mark);
        }
    }
}

/// The map of a cut may be a little ahead of it or behind it, and no store has staged anything. So an import
/// is done just if the rows have it, and its name then keeps it from being run again. Any other may be.
fn concluded(mut import: Import, rows: &Rebuild, cut: Time) -> Import {
    let phase = |id: Time, noted: Phase| match (rows.import_time(id), noted) {
        (Some(time), _) => Phase::Done(time),
        // Stores that an earlier build restored or repaired list none of the imports before that.
        (None, Phase::Done(time)) if time <= cut => noted,
        _ => Phase::Aborted,
    };
    if rules::holds(564) {
        import.phase = phase(import.id, import.phase);
        import.earlier.iter_mut().for_each(|earlier| earlier.phase = phase(earlier.id, earlier.phase));
    }
    import
}

#[cfg(test)]
mod tests {
    use hence_wire::map::{CodeId, Deploy, Manifest, Scale};

    use super::*;

    #[test]
    fn a_restored_app_forgets_that_its_indexes_are_closed_and_its_expiries_converted() {
        let deploy = Deploy { code: CodeId(1), code_bytes: 0, manifest: Manifest::default() };
        let mut app = App::new(deploy, Scale { min: 0, max: 1, idle: Default::default() });
        app.index_phases.insert("byTag".into(), index::Phase::Closed(3));
        restore_app(&mut app, Time(1));
        assert_eq!((app.index_phases["byTag"], app.has_old_expiries), (index::Phase::Closing(3), true));
    }
}
