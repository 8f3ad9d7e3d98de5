//! A session reads its own writes and never reads backwards, wherever its requests are routed, and
//! whoever is handed its token knows what it knew.
//!
//! What a client knows is traced through the answers that it was given, not read from its tokens.

use super::records::Records;
use super::{Model, Verdict};
use crate::workload::program::Function;

pub fn check(model: &Model) -> Verdict {
    let history = model.history;
    let mut known_after: Vec<Records> = Vec::new();
    for answer in &history.answers {
        let known_at = |send: usize| {
            let mut known = Records::default();
            history.sends[send].tokens.iter().for_each(|&earlier| known.add_all(&known_after[earlier]));
            known
        };
        // A mutation's outcome may be that of its first attempt, whoever asks for it later.
        let request = &history.requests[answer.run.request];
        let began =
            if request.program.function == Function::Query { answer.send } else { request.first_send };
        let seen = model.seen_by(answer.run)?;
        if let Some(record) = seen.lacks(&known_at(began)) {
            return Err(format!(
                "{:?} missed {}, which its session knew",
                answer.run,
                model.describe(record)
            ));
        }

        let mut known = known_at(answer.send);
        known.add_all(&seen);
        model.record_of.get(&answer.run).into_iter().for_each(|&own| known.insert(own));
        if let Some(record) = model.in_view(&answer.token).lacks(&known) {
            return Err(format!(
                "the token of {:?} at {:?} forgets {}",
                answer.run,
                answer.at,
                model.describe(record)
            ));
        }
        known_after.push(known);
    }
    Ok(())
}
