//! When a mutation asks for its receipt before it runs.
//!
//! A **replay** is a mutation whose key has an outcome already. As a rule it learns that only when its attempt is judged, so its
//! run is wasted. After an outage most calls may be replays, and their runs would keep the others waiting.
//!
//! A question costs a new mutation a further round of its ledger. So it is asked only while most mutations of its kind have
//! turned out to be replays. A receipt settles the request just as it would after a run. With any other verdict, the request runs.

use std::time::Duration;

use crate::claim::uuid_v7_time;
use crate::job::Job;
use crate::route_claim::RouteClaim;

/// A key that was made more recently than this is taken for new.
const FRESH: Duration = Duration::from_secs(1);
/// The share of replays is an average over about this many requests.
const MEMORY: f32 = 8.0;

#[derive(Default)]
pub struct Replays {
    /// Among the latest requests that [may have been one](Job::may_be_replay).
    share: f32,
}

impl Replays {
    /// Whether a request that is about to run should ask first.
    pub fn is_likely(&self, job: &Job) -> bool {
        self.share > 0.5 && job.may_be_replay()
    }

    /// Notes whether a request has turned out to have a receipt.
    pub fn note(&mut self, job: &Job, is_replay: bool) {
        // An attempt that was sent again may have met its own receipt.
        if !job.has_resent && job.may_be_replay() {
            self.share += (f32::from(is_replay) - self.share) / MEMORY;
        }
    }
}

impl Job {
    /// Whether it is in its first run, with a client's key that is not fresh. A guarded request asks from its
    /// [queue](crate::guard_queues), and a route's first receipt is only a move.
    fn may_be_replay(&self) -> bool {
        self.scope.guard.is_none()
            && self.restarts.is_first_run()
            && RouteClaim::of(self).is_none()
            && self
                .clients_key()
                .is_some_and(|key| uuid_v7_time(key).is_none_or(|made| made + FRESH < self.dated.0))
    }
}
