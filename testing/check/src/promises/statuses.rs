//! These clients never send anything wrong except on purpose, so few statuses are left to them.

use serde_json::Value;

use crate::history::{Attempt, Operation, Purpose};
use crate::judge::{Findings, Graph};
use crate::plan::REFUSAL;

const LONGEST_TOKEN: usize = 256;

pub fn check(graph: &Graph, findings: &mut Findings) {
    for attempt in &graph.malformed {
        findings.require(false, || {
            format!("{attempt} got a 200 that the app cannot have made: {}", attempt.body)
        });
    }
    for attempt in &graph.history.attempts {
        let Some(status) = attempt.status else { continue };
        findings.require(is_allowed(graph.operations[&attempt.operation], attempt, status), || {
            format!("{attempt} got {status}, with token {:?}: {}", attempt.token, attempt.body)
        });
    }
}

fn is_allowed(operation: &Operation, attempt: &Attempt, status: u16) -> bool {
    let has_token = (1..=LONGEST_TOKEN).contains(&attempt.token.len());
    if status == 200 {
        return has_token;
    }
    let problem: Value = serde_json::from_str(&attempt.body).unwrap_or_default();
    let (Some(code), Some(detail), Some(retryable)) =
        (problem["code"].as_str(), problem["detail"].as_str(), problem["retryable"].as_bool())
    else {
        return false;
    };
    match status {
        422 => has_token && !retryable && code == "function_error" && detail.contains(REFUSAL),
        409 => !retryable && code == "key_reused" && matches!(operation.purpose, Purpose::Reuse(_)),
        410 => {
            let is_old = matches!(operation.purpose, Purpose::Replay(_) | Purpose::Reuse(_));
            !retryable && code == "key_expired" && is_old
        }
        429 | 500.. => retryable,
        _ => false,
    }
}
