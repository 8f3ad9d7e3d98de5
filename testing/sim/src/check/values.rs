//! A run reads one view, and its own writes, by each lattice's rule.
//!
//! Every value that any run read, on however many executors, must be what the model makes of the
//! whole records in that run's one view. So a record seen in part, two snapshots in one request, a
//! delta counted twice, a stale cache entry and a wrong merge all fail here. Attempts that lost the
//! race to their ledger are held to it too. Dates are judged at the run's time, and its snapshot must have reached
//! that of each key that it finds expired.

use hence_wire::message::invoke::Outcome;
use serde_json::Value;

use super::model::{Sight, UNDECIDED};
use super::{Model, Verdict};
use crate::workload::program::Function;

pub fn check(model: &Model) -> Verdict {
    for (&id, run) in model.history.runs.iter().filter(|(_, run)| model.is_judged(run.view.snapshot())) {
        let (seen, now) = (&model.in_view(&run.view), model.history.time_of(id).unwrap_or_default());
        let expected = model.reads_of(id, Sight { seen, now });
        let is_plain_query =
            model.history.program(id).function == Function::Query && run.view.references().is_empty();
        if is_plain_query && expected != model.reads_of(id, Sight { seen, now: run.view.snapshot() }) {
            return Err(format!("{id:?} found at {now:?} a key that had expired above its {:?}", run.view));
        }
        let got = match &run.outcome {
            Outcome::Returned(result) => {
                serde_json::from_str(&expand(result)).ok().map(|mut all: Value| all["reads"].take())
            }
            Outcome::Threw(_) => None,
        };
        if !got.as_ref().zip(expected.as_ref()).map_or(got == expected, agree) {
            let show = |reads: Option<Value>| reads.map_or("a throw".into(), |reads| reads.to_string());
            let steps = serde_json::to_string(&model.history.program(id).steps).expect("steps serialize");
            return Err(format!(
                "{id:?} misread {:?}\n  steps    {steps}\n  read     {}\n  expected {}",
                run.view,
                show(got),
                show(expected)
            ));
        }
    }
    Ok(())
}

fn agree((got, expected): (&Value, &Value)) -> bool {
    match (got, expected) {
        (Value::Array(got), Value::Array(expected)) => {
            got.len() == expected.len() && got.iter().zip(expected).all(agree)
        }
        _ => got == expected || expected == UNDECIDED,
    }
}

/// Undoes the app's `abbreviate`, which writes a run of N dashes as `~N~`.
fn expand(result: &str) -> String {
    let expand = |(index, piece): (usize, &str)| match piece.parse() {
        Ok(length) if index % 2 == 1 => "-".repeat(length),
        _ => piece.to_owned(),
    };
    Vec::from_iter(result.split('~').enumerate().map(expand)).concat()
}
