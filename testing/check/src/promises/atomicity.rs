//! Every write sets its writer's clock and leaves a note under another key, so a note must be there
//! exactly when the clock says that its write is. The merge checkers do the same for the shared keys.

use crate::judge::{Findings, Graph};
use crate::plan::{Look, Mark};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for (observation, room, view) in graph.known_views() {
        for &(look, value) in &view.values {
            let (writer, first, count) = match look {
                Look::Notes { writer, first, count } => (writer, first, count),
                Look::Edge { writer } => (writer, view.vector.0[writer], 2),
                _ => continue,
            };
            let notes: Vec<Option<Mark>> = serde_json::from_str(value.get()).unwrap_or_default();
            for (place, number) in (first..first + count).enumerate() {
                let expected = room.write(writer, number).filter(|write| write.is_in(view.vector));
                let (found, expected) = (notes.get(place), expected.and_then(|write| write.mark()));
                findings.require(found == Some(&expected), || {
                    let (attempt, vector) = (observation.attempt, view.vector);
                    format!("{attempt} saw {vector:?}, but note {number} of writer {writer} was {found:?}")
                });
            }
        }
    }
}
