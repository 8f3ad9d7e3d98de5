//! The audits come after every acknowledgement, so each must hold every acknowledged write. A clock
//! shows only a writer's last write; the loss of an earlier one shows in its note.
//!
//! That a write was on enough disks at the very moment of its 200 is tested by leaving it too few.

use crate::history::{Drought, Purpose};
use crate::judge::{Findings, Graph, Write};
use crate::plan::{Look, Mark};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for &Drought { from, until } in &graph.history.droughts {
        let writes = graph.rooms.values().flat_map(|room| room.writes.iter().flatten());
        for write in writes.filter(|write| (from..until).contains(&write.operation.began)) {
            findings.require(write.acknowledged.is_none_or(|(when, _)| when >= until), || {
                format!("{write} was acknowledged while there were not three disks in two zones to sync it")
            });
        }
    }
    for audit in graph.observations.iter().filter(|seen| seen.operation.purpose == Purpose::Audit) {
        let room = graph.room(audit);
        let lost =
            |write: &Write| format!("{write} was acknowledged, but is not in the audit's {}", audit.attempt);
        let missing = room.oldest_missing(audit.vector());
        findings.require(missing.is_none(), || lost(missing.expect("there is one").1));
        for &(look, value) in audit.views().flat_map(|view| &view.values) {
            let Look::Notes { writer, first, .. } = look else { continue };
            let notes: Vec<Option<Mark>> = serde_json::from_str(value.get()).unwrap_or_default();
            for (number, note) in (first..).zip(notes) {
                if let Some(write) = room.write(writer, number).filter(|write| write.acknowledged.is_some()) {
                    findings.require(note == write.mark(), || lost(write));
                }
            }
        }
    }
}
