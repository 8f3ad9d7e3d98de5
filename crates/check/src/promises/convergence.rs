//! From inside, `hence verify` must pass in time after each healing. From outside, no request may
//! miss a write once both the write and the last fault are ten seconds old.

use crate::history::{Micros, SECOND};
use crate::judge::{Findings, Graph};

const ALLOWED: Micros = 10 * SECOND;

pub fn check(graph: &Graph, findings: &mut Findings) {
    for verification in &graph.history.verifications {
        let deadline = verification.healed + verification.allowed;
        findings.require(verification.passed.is_some_and(|passed| passed <= deadline), || {
            let after = |time: Micros| (time - verification.healed) as f64 / 1e6;
            format!(
                "after the healing at {:.1} s, verify passed {:.1?} s later; before that: {:.1?}",
                verification.healed as f64 / 1e6,
                verification.passed.map(after),
                verification.last_failure.as_ref().map(|(when, output)| (after(*when), output)),
            )
        });
    }
    // Where nobody said when the faults were, any lateness may be their due.
    let faults = &graph.history.faults;
    for observation in graph.observations.iter().filter(|_| !faults.is_empty()) {
        let (began, ended) = (observation.began, observation.attempt.ended);
        if faults.iter().any(|fault| fault.began <= ended && began <= fault.healed + ALLOWED) {
            continue;
        }
        let missing = graph.room(observation).oldest_missing(observation.vector());
        let overdue = missing.filter(|&(acknowledged, _)| acknowledged + ALLOWED < began);
        findings.require(overdue.is_none(), || {
            format!("{} still misses {}", observation.attempt, overdue.expect("there is one").1)
        });
    }
}
