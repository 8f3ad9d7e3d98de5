//! Every function of a request reads the clocks for itself, on its own executor. All must find the
//! same, and after the request has written, the same but for its own write.

use crate::judge::{Findings, Graph};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for observation in &graph.observations {
        let snapshot = observation.vector();
        let own = observation.operation.plan.write.as_ref();
        let with_own = own.map_or(snapshot, |write| snapshot.with(write.writer, write.number));
        let before = observation.before.iter().skip(1).map(|view| (view, snapshot));
        for (view, expected) in before.chain(observation.after.iter().map(|view| (view, with_own))) {
            findings.require(view.vector == expected, || {
                format!("a function of {} saw {:?} and not {expected:?}", observation.attempt, view.vector)
            });
        }
    }
}
