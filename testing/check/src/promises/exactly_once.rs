//! Attempts of one write draw different random numbers and may differ in whether they throw. So
//! equal answers show that they came from one run, and a stored draw shows which run was applied.
//! A run that is applied twice shows in the counters and feeds.

use crate::history::Purpose;
use crate::judge::{Findings, Graph};
use crate::plan::Mark;

pub fn check(graph: &Graph, findings: &mut Findings) {
    for attempt in graph.history.attempts.iter().filter(|attempt| attempt.is_final()) {
        let operation = graph.operations[&attempt.operation];
        if operation.cannot_be_confirmed() {
            findings.require(attempt.status == Some(410), || {
                format!("{attempt} repeated a plain key after a restore, and got {:?}", attempt.status)
            });
            continue;
        }
        if attempt.status == Some(410) {
            let made = match operation.purpose {
                Purpose::Replay(original) | Purpose::Reuse(original) => graph.operations[&original].began,
                _ => operation.began,
            };
            findings.require(attempt.ended - made >= graph.history.receipt_life, || {
                format!("{attempt} was told that a key from {:.1} s had expired", made as f64 / 1e6)
            });
            continue;
        }
        let first = match operation.purpose {
            Purpose::Read | Purpose::Audit | Purpose::Restored { .. } => continue,
            Purpose::Write => graph.outcomes[&operation.id],
            Purpose::Replay(original) => graph.outcomes[&original],
            Purpose::Reuse(original) => {
                findings.require(attempt.status == Some(409), || {
                    format!("{attempt} reused the key of operation {original} and got {:?}", attempt.status)
                });
                continue;
            }
        };
        if attempt.id != first.id {
            findings.require((attempt.status, &attempt.body) == (first.status, &first.body), || {
                format!("{first} got {:.150}, but {attempt} got {:.150}", first.body, attempt.body)
            });
        }
    }
    for observation in &graph.observations {
        let room = graph.room(observation);
        for &mark @ Mark(writer, number, _) in
            observation.views().flat_map(|view| view.clocks.iter().flatten())
        {
            let is_outcome =
                room.write(writer, number).is_some_and(|write| write.mark().is_none_or(|m| m == mark));
            findings.require(is_outcome, || {
                format!(
                    "{} saw {mark:?}, from an attempt that was refused or did not count",
                    observation.attempt
                )
            });
        }
    }
}
