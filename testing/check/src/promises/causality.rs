//! A snapshot must hold the causes of each writer's latest write in it. Those include the causes of
//! the writer's earlier writes, and are themselves checked as part of the same snapshot, so this
//! one step covers every chain of dependencies.

use crate::judge::{Findings, Graph};
use crate::plan::WRITERS;

pub fn check(graph: &Graph, findings: &mut Findings) {
    for observation in &graph.observations {
        let room = graph.room(observation);
        for view in &observation.before {
            for write in (0..WRITERS).filter_map(|writer| room.write(writer, view.vector.0[writer])) {
                findings.require(view.vector.covers(write.saw), || {
                    let (attempt, vector) = (observation.attempt, view.vector);
                    format!("{attempt} saw {vector:?}, with {write}, which depends on {:?}", write.saw)
                });
            }
        }
    }
}
