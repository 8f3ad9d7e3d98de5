//! A cluster that refuses everything keeps every other promise, so this one makes them count.

use crate::catalog::Outcome;
use crate::history::{Attempt, Micros, Operation, Purpose, SECOND, Service};
use crate::judge::{Findings, Graph};

/// How long an operation may wait during a fault that service is promised to outlive. This finds
/// what is stuck; how long things really took is in the table of outages.
pub const LONGEST_STALL: Micros = 15 * SECOND;

pub fn check(graph: &Graph, findings: &mut Findings) {
    let history = graph.history;
    let succeeded =
        |operation: &&Operation| graph.outcomes.get(&operation.id).is_some_and(|a| a.status == Some(200));
    let successes = || history.operations.iter().filter(succeeded);
    for function in ["read", "write", "barrier", "guarded"] {
        let any = successes().any(|operation| operation.function == function);
        findings.require(any, || format!("no call of `{function}` ever succeeded"));
    }
    for room in graph.rooms.keys() {
        let audited =
            successes().any(|operation| operation.purpose == Purpose::Audit && operation.plan.room == *room);
        findings.require(audited, || format!("room {room} was never audited"));
    }
    for operation in &history.operations {
        let ended = graph.outcomes.get(&operation.id).map(|outcome| outcome.ended);
        let describe = || {
            let tried = |attempt: &&Attempt| attempt.operation == operation.id && !attempt.is_final();
            let last = history.attempts.iter().rfind(tried).map(|attempt| (attempt.status, &attempt.body));
            let (id, function, began) = (operation.id, &operation.function, operation.began as f64 / 1e6);
            format!("operation {id} (`{function}`, begun at {began:.3} s, last told {last:?})")
        };
        let Some(ended) = ended else {
            findings.require(false, || format!("{} never got a final answer", describe()));
            continue;
        };
        if history.faults.is_empty() {
            continue;
        }
        let needs = if operation.plan.write.is_some() { Service::All } else { Service::Reads };
        let excusing = history.faults.iter().filter(|fault| fault.service < needs && fault.began < ended);
        let owed_since = excusing.map(|fault| fault.healed).fold(operation.began, Micros::max);
        let waited = ended.saturating_sub(owed_since);
        findings.require(waited < LONGEST_STALL, || format!("{} waited {} s", describe(), waited / SECOND));
    }
    for import in history.imports.iter().filter(|import| import.outcome == Outcome::Unknown) {
        // The command must ride out whatever comes once it has started, but it cannot start without a cluster.
        let was_down = history.faults.iter().any(|fault| {
            fault.service == Service::Nothing && (fault.began..=fault.healed + SECOND).contains(&import.began)
        });
        findings.require(was_down && import.ended < import.began + SECOND, || format!("{import:?} failed"));
    }
    for mishap in &history.mishaps {
        findings.require(false, || mishap.clone());
    }
}
