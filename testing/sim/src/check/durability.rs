//! A write that was acknowledged, or shown to anyone, is still there when all the faults are over.
//!
//! A run ends with an audit: a query that reads every key and every mark. `values` checks what it
//! read against its view, so it is enough here that the view holds every such record.

use hence_wire::message::invoke::Outcome;

use super::records::Records;
use super::{Model, Verdict};
use crate::workload::program::{Family, Step};

pub fn check(model: &Model) -> Verdict {
    let history = model.history;
    let mut acknowledged = Records::default();
    let audit = history.audit().ok_or("there was no audit")?;
    // An attempt that its client gave up on may be answered later still.
    let earlier = &history.answers[..history.sends[audit.send].answers_before];
    for answer in earlier.iter().filter(|answer| matches!(answer.outcome, Outcome::Returned(_))) {
        if let Some(Step::Write { family: Family::Marks, .. }) = history.program(answer.run).steps.last() {
            let lost = || format!("{:?} was acknowledged at {:?} and never published", answer.run, answer.at);
            acknowledged.insert(*model.record_of.get(&answer.run).ok_or_else(lost)?);
        }
    }
    match model.seen_by(audit.run)?.lacks(&acknowledged) {
        Some(record) => Err(format!("the last audit missed {}", model.describe(record))),
        None => Ok(()),
    }
}
