//! Runs that do not count, because of what the cache lacked.
//!
//! A write cannot wait for a miss, so [a remove](crate::old_tokens) may have to guess. And a miss takes more CPU time and
//! memory than a hit, so a run that has missed and broken a limit may have broken it only for that (rule 162). In
//! both cases the call begins again once its misses have been answered.

use crate::Executor;
use crate::job::{Call, CallId, Wake};

/// A function may name other keys in each run, or more without end. After this many reruns its run counts.
const MAX_RERUNS: u8 = 8;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Rerun {
    #[default]
    None,
    /// The run goes on if it can, so as to ask for all that it lacks, but will not count.
    Due,
    /// It is over, and the call begins again when its misses are answered.
    Awaiting,
}

impl Call {
    /// Has this run not count. False if too many have not.
    pub(crate) fn discount_run(&mut self) -> bool {
        let may_run_again = self.reruns < MAX_RERUNS;
        if may_run_again {
            self.rerun = Rerun::Due;
        }
        may_run_again
    }
}

impl Executor {
    /// Drops a run that does not count, and has the call begin again.
    pub(crate) fn run_again(&mut self, id: CallId) {
        self.forget_run(id);
        let Some(call) = self.work.calls.get_mut(&id) else { return };
        call.reruns += 1;
        match self.work.jobs.get(&call.job).is_some_and(|job| job.run.missing.contains(&id)) {
            true => call.rerun = Rerun::Awaiting,
            false => self.work.wake(id, Wake::Start),
        }
    }
}
