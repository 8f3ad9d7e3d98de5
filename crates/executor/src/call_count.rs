//! The limits on the number of calls. They are outcomes, so they must not depend on where calls ran, or how often.
//!
//! A call's count is of the calls that it has made, and of all beneath those that have no affinity. One with an
//! affinity begins a count of its own, even if it happens to run here. A run that is dropped counts for nothing.
//!
//! Calls with affinities could so multiply without end. A wider limit is on a call's *descendants*, which are all the
//! calls beneath it. In an endless tree few calls return, so a job that is still running reports its own to its caller.

use hence_wire::Io;
use hence_wire::message::invoke::{Invoke, Outcome};

use crate::call::{CallId, JobId};
use crate::job::Stage;
use crate::work::Work;

pub const MAX_CALLS: u32 = 20_000;
pub const MAX_DESCENDANTS: u32 = 100_000;

pub fn complaint() -> String {
    format!("a request may make at most {MAX_CALLS} calls")
}

pub fn too_many_descendants() -> Outcome {
    Outcome::Threw(format!("a request may make at most {MAX_DESCENDANTS} calls on all executors together"))
}

/// Returns the jobs that have too many descendants, and tells the callers of the others of any change.
pub fn report_descendants(work: &mut Work, io: &mut dyn Io) -> Vec<JobId> {
    let mut excessive = Vec::new();
    work.recounted.sort_unstable();
    work.recounted.dedup();
    for id in std::mem::take(&mut work.recounted) {
        let Some(job) = work.jobs.get_mut(&id).filter(|job| matches!(job.stage, Stage::Running)) else {
            continue;
        };
        let Some(descendants) = work.calls.get(&job.run.first.id).map(|it| it.descendants) else {
            continue;
        };
        let has_changed = std::mem::replace(&mut job.run.first.descendants, descendants) != descendants;
        if descendants > MAX_DESCENDANTS {
            excessive.push(id);
        } else if has_changed && !job.is_request() {
            io.send(job.from, Invoke::Progress { id: job.ticket, descendants }.into());
        }
    }
    excessive
}

impl Work {
    /// Changes the number of a call's descendants, and that of all its callers by as much.
    pub(crate) fn count_descendants(&mut self, id: CallId, change: impl Fn(u32) -> u32) {
        let Some(old) = self.calls.get(&id).map(|call| call.descendants) else { return };
        let new = change(old);
        let mut next = (new != old).then_some(id);
        while let Some(call) = next.and_then(|id| self.calls.get_mut(&id)) {
            call.descendants = call.descendants.saturating_sub(old).saturating_add(new);
            next = call.caller;
            if next.is_none() && self.recounted.last() != Some(&call.job) {
                self.recounted.push(call.job);
            }
        }
    }

    /// Changes the count of a call, and of each caller that it counts towards. Returns the last of those counts.
    pub(crate) fn count_calls(&mut self, id: CallId, change: impl Fn(u32) -> u32) -> u32 {
        let (mut next, mut count) = (Some(id), 0);
        while let Some(call) = next.and_then(|id| self.calls.get_mut(&id)) {
            count = change(call.calls_made);
            call.calls_made = count;
            next = call.caller.filter(|_| call.affinity.is_none());
        }
        count
    }

    /// Takes the calls of a run that is dropped off the counts.
    pub(crate) fn uncount_calls(&mut self, id: CallId) {
        self.count_descendants(id, |_| 0);
        if let Some(made) = self.calls.get(&id).map(|call| call.calls_made).filter(|&made| made > 0) {
            self.count_calls(id, |count| count.saturating_sub(made));
        }
    }
}
