//! No request that begins after a barrier's 200 misses it, in any session, token or no token.
//!
//! Executors are seldom far enough behind to miss one even if they may. So it is also checked that
//! they may not: the token with which a gateway places a request must hold the barrier.

use super::records::Records;
use super::{Model, Verdict};
use crate::workload::program::Function;

pub fn check(model: &Model) -> Verdict {
    let history = model.history;
    // The barriers that had been acknowledged after so many answers.
    let mut acknowledged = vec![Records::default()];
    for (before, answer) in history.answers.iter().enumerate() {
        acknowledged.push(acknowledged[before].clone());
        if let Some(&record) = model.record_of.get(&answer.run).filter(|&&record| model.saved[record].barrier)
        {
            acknowledged[before + 1].insert(record);
        }

        let request = &history.requests[answer.run.request];
        let began =
            if request.program.function == Function::Query { answer.send } else { request.first_send };
        let send = &history.sends[began];
        if let Some(barrier) = model.seen_by(answer.run)?.lacks(&acknowledged[send.answers_before]) {
            return Err(format!(
                "{:?}, sent at {:?}, missed the barrier {}",
                answer.run,
                send.at,
                model.describe(barrier)
            ));
        }
    }
    for (request, token) in &history.placements {
        let send = &history.sends[history.requests[*request].first_send];
        if let Some(barrier) = model.in_view(token).lacks(&acknowledged[send.answers_before]) {
            return Err(format!(
                "a gateway let request {request} start below the barrier {}",
                model.describe(barrier)
            ));
        }
    }
    Ok(())
}
