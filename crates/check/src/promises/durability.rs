//! The audits come after every acknowledgement, so each must hold every acknowledged write.
//! That the values are whole, too, is the business of the other checkers, which also see the audits.

use crate::history::Purpose;
use crate::judge::{Findings, Graph};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for audit in graph.observations.iter().filter(|seen| seen.operation.purpose == Purpose::Audit) {
        let lost = graph.room(audit).oldest_missing(audit.vector());
        findings.require(lost.is_none(), || {
            let (when, write) = lost.expect("there is one");
            format!(
                "{write}, acknowledged at {:.4} s, is not in the audit's {}",
                when as f64 / 1e6,
                audit.attempt
            )
        });
    }
}
