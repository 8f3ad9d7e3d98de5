//! Runs that do not count, because of what the cache lacked.
//!
//! A write cannot wait for a miss, so [a remove](crate::old_tokens) may have to guess. And a miss takes more CPU time and
//! memory than a hit, so a run that has missed and broken a limit may have broken it only for that (rule 162). In
//! both cases the call begins again once its misses have been answered.

use crate::Executor;
use crate::job::{CallId, Wake};

/// A function may name other keys in each run, or more without end. After this many reruns its run counts.
const MAX_RERUNS: u8 = 8;
/// A breach stands once this many reruns have read no more than an earlier run. One may not have, as a job is sent its
/// own copy of a value only when it misses it again.
const MAX_FRUITLESS: u8 = 2;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Rerun {
    #[default]
    None,
    /// The run goes on if it can, so as to ask for all that it lacks, but will not count.
    Due,
    /// It is over, and the call begins again when its misses are answered.
    Awaiting,
}

/// One call's.
#[derive(Default)]
pub struct Reruns {
    pub next: Rerun,
    /// Whether a read of this run has missed, and how many have been answered.
    pub has_missed: bool,
    pub found: u32,
    most_found: Option<u32>,
    count: u8,
    fruitless: u8,
}

impl Reruns {
    /// Has this run not count. False if too many have not.
    pub fn discount_run(&mut self) -> bool {
        let may_run_again = self.count < MAX_RERUNS;
        if may_run_again {
            self.next = Rerun::Due;
        }
        may_run_again
    }

    pub fn note_breach(&mut self) {
        self.fruitless += u8::from(Some(self.found) <= self.most_found);
        self.most_found = self.most_found.max(Some(self.found));
        if self.has_missed && self.fruitless < MAX_FRUITLESS {
            self.discount_run();
        }
    }

    pub fn forget_run(&mut self) {
        *self = Reruns { next: Rerun::None, has_missed: false, found: 0, ..*self };
    }
}

impl Executor {
    /// Drops a run that does not count, and has the call begin again.
    pub(crate) fn run_again(&mut self, id: CallId) {
        self.forget_run(id);
        let Some(call) = self.work.calls.get_mut(&id) else { return };
        call.reruns.count += 1;
        match self.work.jobs.get(&call.job).is_some_and(|job| job.run.missing.contains(&id)) {
            true => call.reruns.next = Rerun::Awaiting,
            false => self.work.wake(id, Wake::Start),
        }
    }
}
