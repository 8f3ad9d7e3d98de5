//! Nothing is due on the word of wall clocks alone.
//!
//! Whatever waits for a date also waits for cluster time, which takes up a jump of the clocks only once that has lasted.
//! The two may be far apart when a job is made, as they are after a downtime. So the job keeps that difference.

use hence_causal::Time;
use serde::{Deserialize, Serialize};

/// Cluster time follows a date that is up to 30 s ahead at once, and a failover puts it a little ahead itself.
const IN_STEP: std::ops::Range<i64> = -1000..30_000;

/// How many milliseconds the date was ahead of cluster time. This is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lead(pub(crate) i64);

impl Lead {
    /// The cluster time at which the date `at` comes, if no clock jumps.
    pub fn time_of(self, at: u64) -> Time {
        Time::from_millis(at.saturating_add_signed(self.0.saturating_neg()))
    }

    pub(crate) fn is_none(&self) -> bool {
        self.0 == 0
    }
}

/// One moment, by both kinds of time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// In milliseconds since 1970.
    pub date: u64,
    /// A snapshot.
    pub time: Time,
}

impl Now {
    /// A moment at which the two agree.
    pub fn at(date: u64) -> Now {
        Now { date, time: Time::from_millis(date) }
    }

    pub(crate) fn exact_lead(self) -> Lead {
        Lead(self.date as i64 - self.time.as_millis() as i64)
    }

    pub(crate) fn lead(self) -> Lead {
        Some(self.exact_lead()).filter(|lead| !IN_STEP.contains(&lead.0)).unwrap_or_default()
    }
}
