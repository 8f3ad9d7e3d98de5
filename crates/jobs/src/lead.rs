//! Nothing is due on the word of wall clocks alone.
//!
//! Whatever waits for a date also waits for cluster time to reach it, as that takes up a jump of the clocks only once it has
//! lasted. But the two may be far apart when a job is made, as they are after a downtime. Then the job keeps its [`Lead`].

use std::ops::Range;
use std::time::Duration;

use hence_causal::Time;
use serde::{Deserialize, Serialize};

/// Cluster time follows a date that is so little ahead at once, and a failover puts it a little ahead itself.
const IN_STEP: Range<i64> = -1000..25_000;
/// A date that moves by more milliseconds than this has jumped.
const JUMP: i64 = 30_000;
/// A stored time that is further ahead of a snapshot than this has been imported from another cluster.
pub(crate) const FOREIGN: Duration = Duration::from_secs(60);
/// A job need not wait for a snapshot to make up so much of its way to the date.
pub const SNAPSHOT_LAG: Duration = Duration::from_secs(1);

/// How the clocks stood when a date was given. The default is in step. This is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    /// How far the date was ahead of cluster time.
    pub(crate) ms: i64,
    date: u64,
    has_jumped: bool,
}

impl Lead {
    /// The cluster time that `at` waits for, if the clocks stay as they are `now`.
    pub fn ripe(self, at: u64, now: Now) -> Time {
        match self.bearing_on(at, now) {
            lead if lead.ms >= 0 && now.lead().ms > 0 && at <= now.proven + JUMP as u64 && now.proven > 0 => {
                Time::ZERO
            }
            lead if !lead.is_none() && lead.has_lasted(now) => lead.soonest(at),
            // Cluster time has not leapt to make it up, so it still tells how long the wait has been.
            lead if lead.ms < 0 || now.time.as_millis() < lead.date => {
                Time::from_millis(at.saturating_add_signed(lead.ms.saturating_neg()))
            }
            _ => Time::from_millis(at),
        }
    }

    /// Itself, unless `at` was plainly not counted from those clocks, or they were another cluster's.
    pub(crate) fn bearing_on(self, at: u64, now: Now) -> Lead {
        let wait = at as i64 - self.date as i64;
        let bears = match self.ms {
            ..0 => {
                wait.saturating_add(JUMP.min(wait / 16)) < self.ms.saturating_neg()
                    && self.time() <= now.time + FOREIGN
            }
            0.. => !self.has_jumped || wait > -JUMP,
        };
        if bears { self } else { Lead::default() }
    }

    /// Whether the date has only gone on with cluster time since.
    fn has_lasted(self, now: Now) -> bool {
        let drift = now.time.since(self.time()).as_millis() as i64 / 15;
        // Once cluster time has made it up, a jump may bring the same lead again.
        now.jumped.is_none_or(|jumped| jumped < self.time() + Duration::from_millis(self.ms.max(JUMP) as u64))
            && (-JUMP..JUMP + drift).contains(&now.lead_ms().saturating_sub(self.ms))
    }

    /// The soonest cluster time at which the date `at` comes, if no clock jumps. Out of step, that may run a sixteenth slow.
    pub(crate) fn soonest(self, at: u64) -> Time {
        let slack = if self.is_none() { 0 } else { at.saturating_sub(self.date) / 16 };
        Time::from_millis((at - slack).saturating_add_signed(self.ms.saturating_neg()))
    }

    /// The cluster time at which it was taken.
    pub(crate) fn time(self) -> Time {
        self.soonest(self.date)
    }

    pub(crate) fn is_none(&self) -> bool {
        self.ms == 0
    }
}

/// One moment, by both kinds of time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// In milliseconds since 1970.
    pub date: u64,
    /// A snapshot.
    pub time: Time,
    /// When the date was seen to jump away from cluster time. Only that tells wrong clocks from a downtime.
    pub jumped: Option<Time>,
    /// A monotonic clock that has run through any downtime shows that this date has come. Zero if there is none.
    pub proven: u64,
}

impl Now {
    /// A moment at which the two agree.
    pub fn at(date: u64) -> Now {
        Now { date, time: Time::from_millis(date), jumped: None, proven: 0 }
    }

    pub(crate) fn lead_ms(self) -> i64 {
        self.date as i64 - self.time.as_millis() as i64
    }

    pub(crate) fn lead(self) -> Lead {
        let lead = Lead { ms: self.lead_ms(), date: self.date, has_jumped: self.jumped.is_some() };
        if IN_STEP.contains(&lead.ms) { Lead::default() } else { lead }
    }
}
