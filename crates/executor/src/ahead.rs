//! Runs whose `ctx.now()` is the time at which they should end.
//!
//! If one of a request's keys expires during every run, it always misses its [fence](crate::fence). So after two it is given a
//! **lead**: its time is ahead of the clock by as long as a run takes. It finds empty the keys that will have expired by then.
//!
//! Invariant: **nothing of such a run leaves the executor before its time has come, and the keys that it found expired have
//! been seen to expire.** If another request has renewed one, it runs again with no lead.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Key, Write};
use hence_wire::Moment;

use crate::call::JobId;
use crate::dating;
use crate::job::Job;
use crate::lives::Found;
use crate::work::Work;

/// How often an executor looks whether a run's time has come.
pub const POLL: Duration = Duration::from_millis(1);

impl Job {
    /// Cluster time, as the request's gateway had it.
    pub(crate) fn clock(&self, now: Moment) -> Time {
        self.dated.0 + now.since(self.dated.1)
    }

    /// Notes that its function has returned, and so what lead a next run would need.
    pub(crate) fn note_length_of_run(&mut self, now: Moment) {
        self.run.terms.next_lead = self.clock(now).since(self.scope.now - self.run.lead) * 5 / 4 + POLL;
    }

    /// Whether its run has a lead, and must wait for the clock.
    pub(crate) fn is_early(&self, now: Moment) -> bool {
        !self.run.lead.is_zero() && self.clock(now) < self.scope.now
    }
}

impl Work {
    /// Whether the keys that a run with a lead found expired have done so. `None` while some are being read. Only those that
    /// it writes, or has read on this executor, can be looked up.
    pub(crate) fn has_guessed_right(&mut self, id: JobId, writes: &[Write]) -> Option<bool> {
        let Some(job) = self.jobs.get(&id).filter(|job| !job.run.lead.is_zero()) else { return Some(true) };
        let keys = writes.iter().flat_map(dating::names).map(|(family, id)| Key { family, id: id.into() });
        let (keys, snapshot) = (
            BTreeMap::from_iter(keys.map(|key| (key.tag(), key))),
            self.later_snapshot(id, job.run.reads.dates.last_end()),
        );
        let guesses = job.run.reads.dates.ends_after(job.scope.view.snapshot());
        let guesses =
            guesses.map(|(tag, end)| Some((keys.get(&tag).or(job.run.keys_read.get(&tag))?.clone(), end)));
        let Some((keys, ends)) = guesses.collect::<Option<(Vec<_>, Vec<_>)>>() else { return Some(false) };
        let now = job.scope.now;
        // It may have had whole lives since.
        let has_expired = |(Found { life, .. }, end): (Found, Time)| {
            life.ended() <= now
                && (life.ended() >= end || life.until().is_none_or(|until| until <= now.min(snapshot)))
        };
        Some(self.later_lives(id, &keys, snapshot)?.into_iter().zip(ends).all(has_expired))
    }
}
