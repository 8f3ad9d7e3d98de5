//! Runs that do not count, because of what the cache lacked.
//!
//! A write cannot wait for a miss, so [a remove](crate::old_tokens) may have to guess. And a miss takes more CPU time and
//! memory than a hit, as does a memo that has to run, so a run that has missed and broken a limit may have broken it only
//! for that. In both cases the call begins again once its misses have been answered.
//!
//! **Only a run that has missed nothing can be failed for its CPU time or memory.** If a call is out of reruns before it has
//! had such a run, its request is refused, and nothing is saved.

use std::time::Duration;

use hence_wire::Moment;

/// A function may name other keys in each run, or more without end.
const MAX_RERUNS: u32 = 8;
/// An endless one must hold up no others, and get its answer within a request's time. So a call has no more once its
/// runs have used its limit of CPU time this many times over, or have taken this long.
const MAX_CPU: f64 = 4.0;
const MAX_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Rerun {
    #[default]
    None,
    /// The run goes on if it can, so as to ask for all that it lacks, but will not count.
    Due,
    /// It is over, and the call begins again when its misses are answered.
    Awaiting,
    /// It is over, does not count, and was the last.
    Exhausted,
}

/// One call's.
#[derive(Default)]
pub struct Reruns {
    pub next: Rerun,
    /// Whether this run or a callee of it has missed a key, or it has left a memo's result for the next.
    pub has_missed: bool,
    pub count: u32,
    /// How many more it may have, for those whose wants a read that was too large has held up.
    extra: u32,
    /// Of the runs that broke a limit, as a share of the limit.
    cpu: f64,
    began: Option<Moment>,
    elapsed: Duration,
}

impl Reruns {
    /// Has this run not count. False if too many have not.
    pub fn discount_run(&mut self) -> bool {
        let may_run_again = self.count < MAX_RERUNS.saturating_add(self.extra);
        if may_run_again {
            self.next = Rerun::Due;
        }
        may_run_again
    }

    /// Has this run neither count nor use up a rerun.
    pub fn grant_rerun(&mut self) {
        self.next = Rerun::Due;
        self.extra = self.extra.saturating_add(1);
    }

    /// What this run asked for may not have come, through no fault of its own. So it uses up no rerun (rule 353).
    pub fn make_up_for_lost_wants(&mut self) {
        self.extra = self.extra.saturating_add(u32::from(self.next != Rerun::None));
    }

    pub fn note_time(&mut self, now: Moment) {
        self.elapsed = now.since(*self.began.get_or_insert(now));
    }

    /// Answers [`hence_runtime::Host::excuse_breach`].
    pub fn excuse_breach(&mut self, cpu: f64) -> bool {
        self.cpu += cpu;
        if self.has_missed && (self.cpu >= MAX_CPU || self.elapsed > MAX_TIME || !self.discount_run()) {
            self.next = Rerun::Exhausted;
        }
        self.has_missed
    }

    pub fn forget_run(&mut self) {
        (self.next, self.has_missed) = (Rerun::None, false);
    }
}
