//! Begins a call again after a [run that does not count](crate::reruns), or gives up on it.

use hence_wire::Table;
use hence_wire::message::invoke::{Refusal, RequestId};

use crate::call::{Call, CallId};
use crate::ending::Ending;
use crate::reruns::Rerun;
use crate::run_queue::Wake;
use crate::work::Work;

/// Whether one of these calls could say again what it lacks only by using up a rerun (rule 353).
pub fn any_will_rerun(ids: &[CallId], calls: &Table<CallId, Box<Call>>) -> bool {
    ids.iter().any(|id| calls.get(id).is_some_and(|call| call.reruns.next != Rerun::None))
}

impl Work {
    /// A miss counts for the call's callers too. They wait for it, and hold meanwhile what they would have let go.
    pub(crate) fn note_miss(&mut self, id: CallId) {
        let mut next = Some(id);
        while let Some(call) = next.and_then(|id| self.calls.get_mut(&id)) {
            call.reruns.has_missed = true;
            next = call.caller;
        }
    }
}

/// Refuses the job of a call that is out of reruns.
#[must_use]
pub fn give_up(id: CallId, complaint: &str, work: &mut Work) -> Option<Ending> {
    let call = work.calls.get(&id)?;
    let line =
        format!("refused as too_many_misses: it still missed the cache in its last run, and {complaint}");
    let job = work.jobs.get(&call.job)?;
    (work.log)(&call.function, "warn", &RequestId::mark(job.scope.name, &line));
    Some(Ending::Refused(call.job, Refusal::TooManyMisses(job.run.tally.stats.cpu)))
}

/// Has a call whose run was dropped begin again once its misses and its callees' are answered.
pub fn schedule(id: CallId, work: &mut Work) {
    let Work { calls, jobs, .. } = work;
    let Some(job) = calls.get(&id).and_then(|call| jobs.get_mut(&call.job)) else { return };
    let run = &mut job.run;
    let has_dropped_readers = run.fetches.missing.extract_if(.., |it| !calls.contains_key(it)).count() > 0;
    let is_answer_due = run.fetches.read.is_some() || !run.fetches.wants.is_empty();
    if has_dropped_readers && is_answer_due && !run.fetches.missing.contains(&id) {
        run.fetches.missing.push(id);
    }
    let Some(call) = calls.get_mut(&id) else { return };
    call.reruns.count += 1;
    run.tally.stats.reruns += 1;
    match run.fetches.missing.contains(&id) {
        true => call.reruns.next = Rerun::Awaiting,
        false => work.wake(id, Wake::Start),
    }
}
