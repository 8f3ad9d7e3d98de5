//! A job exists just if its request's writes do, and its own count exactly once. It sees its cause, does not run before its
//! time, and takes turns with others on its guard. No period has two runs of a timer.

use std::collections::BTreeMap;

use super::{Model, Verdict};
use crate::history::jobs::Work;
use crate::history::{IMPORTS, RunId};

pub fn check(model: &Model) -> Verdict {
    let Some(jobs) = &model.history.jobs else { return Ok(()) };
    let (mut done, mut turns) = (BTreeMap::new(), BTreeMap::new());
    for (stamp, report) in &jobs.reports {
        let fail = |what: &str| Err(format!("{:?} at {stamp:?} {what}", report.of));
        if let Some(first) = done.insert(report.of, stamp) {
            return fail(&format!("had counted at {first:?} already"));
        } else if matches!(report.of, Work::Job(run, _) | Work::Answer(run) if !model.record_of.contains_key(&run))
        {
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
    // Each request has a chain of two jobs, and may have a request to send. Until each has ended, exactly one is stored.
    let stored = jobs.stored().into_iter();
    let (sends, chains): (Vec<_>, Vec<_>) =
        stored.partition(|(_, field)| jobs.requests.contains(&field.job.as_u128()));
    let are_stored = |count: usize, last: fn(RunId) -> Work| {
        let runs = model.saved.iter().filter(|saved| saved.stamp.ledger() != IMPORTS).map(|saved| saved.run);
        match Vec::from_iter(runs.map(last).filter(|work| !done.contains_key(work))) {
            unfinished if unfinished.len() == count => Ok(()),
            unfinished => Err(format!("{count} jobs are stored, but {unfinished:?} are unfinished")),
        }
    };
    are_stored(chains.len(), |run| Work::Job(run, 1))?;
    if jobs.has_sends { are_stored(sends.len(), Work::Answer) } else { Ok(()) }
}
