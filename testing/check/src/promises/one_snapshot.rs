//! Every function of a request reads the clocks for itself, on its own executor. All must find the
//! same, and after the request has written, the same but for its own write. All must run the same code.

use crate::judge::{Findings, Graph};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for observation in &graph.observations {
        let snapshot = observation.vector();
        for view in observation.views().skip(1) {
            findings.require(view.edition == observation.before[0].edition, || {
                format!("the functions of {} came from different deploys", observation.attempt)
            });
        }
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
