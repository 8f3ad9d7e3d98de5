//! A request reaches the outside only if its run has counted, always under one key, and before its response is taken. No
//! call that begins afterwards can miss that run's writes.

use std::collections::BTreeMap;

use super::{Model, Verdict};
use crate::history::jobs::{Received, Work};

pub fn check(model: &Model) -> Verdict {
    let history = model.history;
    let Some(jobs) = history.jobs.as_ref().filter(|jobs| jobs.has_sends) else { return Ok(()) };
    let mut keys = BTreeMap::new();
    for Received { run, key, sends_before } in &jobs.received {
        let record =
            *model.record_of.get(run).ok_or_else(|| format!("{run:?} did not count, yet sent a request"))?;
        if *keys.entry(run).or_insert(key) != key {
            return Err(format!("the request of {run:?} came under two keys"));
        }
        let mut later =
            history.placements.iter().filter(|(it, _)| history.requests[*it].first_send >= *sends_before);
        if let Some((request, _)) = later.find(|(_, token)| !token.contains(model.saved[record].stamp)) {
            return Err(format!(
                "request {request} could miss {}, of which the outside knew",
                model.describe(record)
            ));
        }
    }
    match jobs.reports.values().find(|it| matches!(it.of, Work::Answer(run) if !keys.contains_key(&run))) {
        Some(report) => Err(format!("{:?} follows a request that never came", report.of)),
        None => Ok(()),
    }
}
