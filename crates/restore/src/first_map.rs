//! The map that a restored cluster is founded with.

use hence_backup::Plan;
use hence_causal::{Time, rules};
use hence_store::rebuild::Rebuild;
use hence_wire::import::{Import, Phase};
use hence_wire::map::{Epoch, Map};
use hence_wire::restore::Restoring;

/// Adds what the backup says to `empty`, the map of a new cluster. That has its own nodes and settings, and its own
/// secret, which shuts out the old cluster's tokens, disks and nodes. `rows` are those at the cut.
pub fn first_map(empty: Map, plan: &Plan, rows: &Rebuild, restoring: Restoring) -> Map {
    assert_eq!(restoring.cut, plan.cut, "the ledgers begin where the rows end");
    let mut settings = plan.map.settings.clone();
    settings.change_to(empty.settings.clone());
    // Jobs that ran after the cut would run again, and an operator may first want to mend what they did.
    let mut apps = plan.map.apps.clone();
    apps.values_mut().for_each(|app| app.jobs_paused |= hence_jobs::are_used_by(app) && rules::holds(686));
    // No request of earlier code can reach the new ledgers.
    apps.values_mut().for_each(|app| app.retired.guard_change = None);
    // The map's versions begin again, and a later retirement must not pass for one of these.
    apps.values_mut().flat_map(|app| app.retired.mutations.values_mut()).for_each(|it| it.version = 0);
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
        apps,
        deletions,
        import: plan.map.import.clone().map(|import| concluded(import, rows, plan.cut)),
        ..empty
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
