//! Of all a request's attempts at most one is applied, and every answer tells of that one. After a
//! 422 none is, ever; nor is a request that reuses another's key.

use std::collections::BTreeMap;

use hence_wire::message::invoke::Outcome;

use super::{Model, Verdict};
use crate::workload::program::Function;

pub fn check(model: &Model) -> Verdict {
    let history = model.history;
    let mut applied = BTreeMap::new();
    for saved in &model.saved {
        let request = saved.run.request;
        if let Some(first) = applied.insert(request, saved) {
            return Err(format!(
                "request {request} was applied at {:?} and at {:?}",
                first.stamp, saved.stamp
            ));
        }
        if history.requests[request].reuses_key {
            return Err(format!("request {request} was applied under another's key"));
        }
    }

    let mut first_outcomes = BTreeMap::<usize, &Outcome>::new();
    for answer in
        history.answers.iter().filter(|answer| history.program(answer.run).function != Function::Query)
    {
        let (request, outcome) = (answer.run.request, &answer.outcome);
        let first = *first_outcomes.entry(request).or_insert(outcome);
        if first != outcome {
            return Err(format!(
                "request {request} was answered {first:?}, and at {:?} {outcome:?}",
                answer.at
            ));
        }
        if history.runs.get(&answer.run).is_some_and(|run| run.outcome != *outcome) {
            return Err(format!("{:?} was answered {outcome:?}, which is not what it returned", answer.run));
        }
        if let Some(saved) = applied.get(&request).filter(|saved| saved.run != answer.run) {
            return Err(format!(
                "request {request} was answered {outcome:?}, but {:?} was applied",
                saved.run
            ));
        }
    }
    Ok(())
}
