//! The `recover` commands give up only what had no copy left, and let no dated key be applied twice.
//!
//! That the rest is all there, on every replica alike, is for `values` and `convergence` to show: the
//! model leaves out what was given up, and nothing else.

use std::collections::BTreeMap;

use hence_wire::message::invoke::Outcome;

use super::{Model, Verdict};
use crate::history::Request;
use crate::workload::is_dated;
use crate::workload::program::{Family, Step};

pub fn check(model: &Model) -> Verdict {
    let (history, losses) = (model.history, &model.history.losses);
    let mut kept = BTreeMap::new();
    for (record, family, id) in model.writes() {
        let (stamp, request) = (model.saved[record].stamp, model.saved[record].run.request);
        if model.is_kept(record, family, id) {
            let other = kept.insert(request, stamp).filter(|&other| other != stamp);
            let Request { key, first_send, .. } = &history.requests[request];
            let is_rightly_dated = |key| is_dated(key) && history.sends[*first_send].at > losses.clocks_set;
            if let Some(other) = other.filter(|_| key.as_deref().is_none_or(is_rightly_dated)) {
                return Err(format!("request {request} is applied at {other:?} and at {stamp:?}"));
            }
        } else if let Some(copy) = losses.copy_of(stamp, family.stored(), id) {
            return Err(format!("{family:?} {id} has lost {}, in spite of {copy:?}", model.describe(record)));
        }
    }
    // A record that no follower was sent before the harm has no known stamp.
    for answer in history.answers.iter().filter(|answer| matches!(answer.outcome, Outcome::Returned(_))) {
        let began = history.sends[history.requests[answer.run.request].first_send].at;
        if let Some(Step::Write { family: Family::Marks, .. }) = history.program(answer.run).steps.last()
            && began > losses.harmed
            && !model.record_of.contains_key(&answer.run)
        {
            return Err(format!("{:?} was acknowledged at {:?} and never published", answer.run, answer.at));
        }
    }
    Ok(())
}
