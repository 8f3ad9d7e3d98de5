//! Reading one's own writes, never going backwards, handing a token over and joining several are
//! all one rule: a request sees at least what is behind the tokens that it sent.

use crate::judge::{Findings, Graph};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for observation in graph.observations.iter().filter(|seen| !seen.operation.tokens_from.is_empty()) {
        let (vector, floor) = (observation.vector(), observation.floor);
        findings.require(vector.covers(floor), || {
            let (attempt, from) = (observation.attempt, &observation.operation.tokens_from);
            format!("{attempt} saw {vector:?}, though the tokens of attempts {from:?} stand for {floor:?}")
        });
    }
    super::errands::tallies(graph, findings);
}
