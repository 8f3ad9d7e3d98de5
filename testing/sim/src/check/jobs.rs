//! A job exists just if its request's writes do, and its own count exactly once. It sees its cause, does not run before its
//! time, and takes turns with others on its guard. No period has two runs of a timer.

use std::collections::BTreeMap;

use super::{Model, Verdict};
use crate::history::IMPORTS;
use crate::history::jobs::Work;

pub fn check(model: &Model) -> Verdict {
    let Some(jobs) = &model.history.jobs else { return Ok(()) };
    let (mut done, mut turns) = (BTreeMap::new(), BTreeMap::new());
    for (stamp, report) in &jobs.reports {
        let fail = |what: &str| Err(format!("{:?} at {stamp:?} {what}", report.of));
        if let Some(first) = done.insert(report.of, stamp) {
            return fail(&format!("had counted at {first:?} already"));
        } else if matches!(report.of, Work::Job(run, _) if !model.record_of.contains_key(&run)) {
            return fail("is of a run that did not count");
        } else if !report.saw_cause {
            return fail("did not see its cause");
        } else if report.is_early {
            return fail("ran before its time");
        } else if report
            .turn
            .is_some_and(|(guard, count)| turns.insert(guard, count).unwrap_or(0) + 1 != count)
        {
            return fail("missed an earlier holder of its guard");
        }
    }
    if let Some(function) = jobs.throwers.iter().find(|&function| function != "FlakyJob") {
        return Err(format!("{function} never throws, so a fault of the platform has counted as a try"));
    }
    // Each request has a chain of two, so until the second has run, exactly one is stored.
    let requests = model.saved.iter().filter(|saved| saved.stamp.ledger() != IMPORTS);
    let unfinished =
        Vec::from_iter(requests.map(|saved| saved.run).filter(|&run| !done.contains_key(&Work::Job(run, 1))));
    match jobs.waiting().len() {
        waiting if waiting == unfinished.len() => Ok(()),
        waiting => Err(format!("{waiting} jobs are stored, but those of {unfinished:?} are unfinished")),
    }
}
