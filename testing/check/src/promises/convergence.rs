//! From inside, `hence verify` must pass in time after each healing. From outside, no request may
//! miss a write once both the write and the last fault are ten seconds old.
//!
//! On one machine the run that passes must end in time. On many it may take longer than the limit just to
//! read the data, and as it compares one snapshot it is enough that it began in time, less its own patience.

use crate::history::{Comparison, Micros, SECOND};
use crate::judge::{Findings, Graph};

const ALLOWED: Micros = 10 * SECOND;
/// How long `hence verify` itself waits for a ledger's members to be whole.
const PATIENCE: Micros = 3 * SECOND;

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
    let faults = &graph.history.faults;
    for fault in faults.iter().filter(|_| !graph.history.comparisons.is_empty()) {
        let deadline = fault.healed + fault.whole_within;
        // Nothing has healed while another fault lasts, and that one's healing is judged instead.
        let is_overtaken =
            faults.iter().any(|other| other.began <= fault.healed && other.healed > fault.healed);
        let agreed = graph.history.agreement_after(fault).map(|run| run.began);
        let is_proof = |run: &Comparison| {
            run.failure.is_none()
                && run.began >= fault.healed
                && run.ended.min(run.began + PATIENCE) <= deadline
        };
        findings.require(is_overtaken || graph.history.comparisons.iter().any(is_proof), || {
            let after = |time: Micros| (time - fault.healed) as f64 / 1e6;
            let in_time = graph.history.comparisons.iter().filter(|run| (fault.healed..=deadline).contains(&run.began));
            format!(
                "after `{}`, the first verify to pass began {:.1?} s after the healing; the last begun in time: {:.1?}",
                fault.name,
                agreed.map(after),
                in_time.max_by_key(|run| run.began).map(|run| (after(run.began), &run.failure)),
            )
        });
    }
    // Where nobody said when the faults were, any lateness may be their due.
    for observation in graph.live_observations().filter(|_| !faults.is_empty()) {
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
