//! Every function of a request reports `ctx.now()` and a `ctx.uuid()`, from its own executor, whose
//! wall clock may be wrong and whose random numbers may be those of a twin.

use rustc_hash::FxHashSet;

use crate::history::{Micros, SECOND};
use crate::judge::{Findings, Graph};

/// The promise is "about a second".
const TOLERANCE: Micros = 2 * SECOND;

pub fn check(graph: &Graph, findings: &mut Findings) {
    let mut given = FxHashSet::default();
    for observation in &graph.observations {
        let (attempt, now) = (observation.attempt, observation.before[0].now);
        let (history, began) = (graph.history, observation.began);
        // Where nobody said what the faults were, an operator may have accepted another date.
        if !history.faults.is_empty() && history.unix_s > 0.0 {
            let start = (history.unix_s * 1e6) as Micros;
            let allowed = start + began - TOLERANCE..start + attempt.ended + TOLERANCE;
            findings.require(allowed.contains(&(now * 1000)), || {
                format!(
                    "{attempt} was told a time that is {:.1} s off",
                    (now as f64 * 1e3 - (start + began) as f64) / 1e6
                )
            });
        }
        for view in observation.views() {
            findings.require(view.now == now, || format!("{attempt} ran both at {now} and at {}", view.now));
            findings.require(given.insert(view.id), || format!("{attempt} was given {} again", view.id));
        }
    }
}
