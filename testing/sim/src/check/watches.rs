//! After each answer, the latest results of a client's live queries are all true of that answer's view. It holds the
//! client's token, and every barrier that was answered before the call. In the end they are true of every write.

use hence_causal::{Time, View};
use serde_json::Value;

use super::model::Sight;
use super::{Model, Verdict};
use crate::history::History;

pub fn check(model: &Model) -> Verdict {
    let history = model.history;
    let barriers = history.answers.iter().enumerate().filter_map(|(place, answer)| {
        let saved = &model.saved[*model.record_of.get(&answer.run)?];
        saved.barrier.then_some((place, saved.stamp))
    });
    let barriers = Vec::from_iter(barriers);
    for (number, watch) in history.watches.iter().enumerate() {
        for delivery in &watch.deliveries {
            let (at, view) = (delivery.at, &delivery.view);
            compare(model, number, &delivery.results, view).map_err(|why| format!("at {at:?}, {why}"))?;
            if !view.holds_all_of(&delivery.asked_with) {
                return Err(format!(
                    "at {at:?}, watch {number} went back from {:?} to {view:?}",
                    delivery.asked_with
                ));
            }
            let mut answered = barriers.iter().take_while(|&&(place, _)| place < delivery.answers_before);
            if let Some((_, barrier)) = answered.find(|&&(_, stamp)| !view.contains(stamp)) {
                return Err(format!("at {at:?}, watch {number} missed the barrier {barrier:?}"));
            }
        }
    }
    Ok(())
}

/// By rule 921, results may also be true of their view's own time. But all must be true of one time.
fn compare(model: &Model, watch: usize, results: &[Value], view: &View) -> Verdict {
    let at = |now| compare_at(model, watch, results, view, now);
    at(view.ceiling()).or_else(|_| at(view.snapshot()))
}

fn compare_at(model: &Model, watch: usize, results: &[Value], view: &View, now: Time) -> Verdict {
    let seen = model.in_view(view);
    for (steps, result) in model.history.watches[watch].queries.iter().zip(results) {
        let expected = model.reads_of_watch(steps, Sight { seen: &seen, now });
        if result["reads"] != expected || result["version"] != results[0]["version"] {
            let steps = serde_json::to_string(steps).expect("steps serialize");
            return Err(format!(
                "watch {watch} is not true of {view:?}\n  steps    {steps}\n  shows    {result}\n  expected {expected}"
            ));
        }
    }
    Ok(())
}

/// Whether these watches show a snapshot that has every write, and all by one version of the code.
pub fn are_current(history: &History, watches: &[usize], snapshot: Time) -> Verdict {
    let (model, mut version) = (Model::new(history)?, None);
    for &watch in watches {
        let last = history.watches[watch].deliveries.last().ok_or(format!("watch {watch} has no result"))?;
        compare(&model, watch, &last.results, &View::at(snapshot))?;
        if *version.get_or_insert(&last.results[0]["version"]) != &last.results[0]["version"] {
            return Err(format!("watches {} and {watch} show different versions of the code", watches[0]));
        }
    }
    Ok(())
}
