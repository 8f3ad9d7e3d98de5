//! Every function of a request reports `ctx.now()` and a `ctx.uuid()`, from its own executor, whose
//! wall clock may be wrong and whose random numbers may be those of a twin.

use rustc_hash::FxHashSet;

use crate::judge::{Findings, Graph};

pub fn check(graph: &Graph, findings: &mut Findings) {
    let mut given = FxHashSet::default();
    for observation in &graph.observations {
        let (attempt, now) = (observation.attempt, observation.before[0].now);
        for view in observation.views() {
            findings.require(view.now == now, || format!("{attempt} ran both at {now} and at {}", view.now));
            findings.require(given.insert(view.id), || format!("{attempt} was given {} again", view.id));
        }
    }
}
