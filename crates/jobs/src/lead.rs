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

    /// `at`, or the present if that is surely later.
    pub(crate) fn or_later(self, at: u64) -> u64 {
        let is_doubtful = self.lead().ms > 0 && self.lead().bearing_on(at, self).is_none();
        at.max(if is_doubtful { self.time.as_millis() } else { self.date })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 86_400_000;
    const START: u64 = 20_000 * DAY;

    /// So long after the start in cluster time, with clocks that are `ahead` of it.
    fn after(passed: u64, ahead: i64, has_jumped: bool) -> Now {
        let Now { date, time, .. } = Now::at(START + passed);
        Now { date: date.saturating_add_signed(ahead), time, jumped: has_jumped.then_some(time), proven: 0 }
    }

    fn is_due(at: u64, made: Now, now: Now) -> bool {
        let at = made.or_later(at);
        at <= now.date && made.lead().ripe(at, now) <= now.time
    }

    #[test]
    fn what_is_made_after_a_downtime_is_on_time_though_cluster_time_runs_slow() {
        let made = after(0, 90_000, false);
        assert!(is_due(made.date + 1_600_000, made, after(1_500_000, 190_000, false)));
    }

    #[test]
    fn a_second_downtime_leaves_only_the_rest_of_a_wait() {
        let made = after(0, DAY as i64, false);
        let is_due_after = |passed| is_due(made.date + 5000, made, after(passed, 2 * DAY as i64, false));
        assert_eq!([4999, 5000].map(is_due_after), [false, true]);
    }

    #[test]
    fn a_lead_from_a_downtime_does_not_let_a_jump_start_anything_early() {
        let made = after(0, 90_000, false);
        for jumped in [after(120_000, 90_000, true), after(120_000, 40 * DAY as i64, false)] {
            assert!(!is_due(made.date + 100_000, made, jumped));
        }
        assert!(is_due(made.date + 100_000, made, after(190_000, 0, false)));
    }

    #[test]
    fn a_right_date_that_is_given_under_wrong_clocks_is_kept_to() {
        for ahead in [-40, 40] {
            let (at, made) = (START + DAY, after(0, ahead * DAY as i64, true));
            assert!(!is_due(at, made, made) && is_due(at, made, Now::at(at)));
        }
    }

    #[test]
    fn a_date_that_passed_in_a_downtime_is_due_at_once() {
        let made = after(0, 40 * DAY as i64, false);
        assert!(is_due(START + DAY, made, made));
    }

    #[test]
    #[should_panic(expected = "it is late")]
    fn known_issue_a_job_is_late_after_a_downtime_that_no_monotonic_clock_has_run_through() {
        let (made, now) = (after(0, 0, false), after(0, DAY as i64, false));
        assert!(is_due(START + 60_000, made, Now { proven: now.date, ..now }));
        assert!(is_due(START + 60_000, made, now), "it is late");
    }

    #[test]
    fn another_clusters_time_holds_nothing_back() {
        let made = after(30 * DAY, -30 * DAY as i64, true);
        assert!(is_due(START + 15_000, made, Now::at(START + 15_000)));
    }
}
