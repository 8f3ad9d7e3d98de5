//! What becomes of a job whose snapshot is above the cache's frontier.
//!
//! The stores could answer it, but every key that it reads would then be a miss, and they have room for about one in
//! fifty. So **only an executor that starts few jobs lets them bypass a cache that lags**. A busy one has them wait,
//! and refuses them once the cache is stuck, which sends them to another machine's.

use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::flow::LeakyBucket;
use hence_wire::{Moment, Settings};

/// An executor is busy if it starts jobs more often than this.
const TRICKLE: Duration = Duration::from_millis(4);

#[derive(Debug, PartialEq)]
pub enum Course {
    Wait,
    /// It runs now, and reads from the stores.
    Bypass,
    Refuse,
}

#[derive(Default)]
pub struct Lag {
    starts: LeakyBucket<32>,
    frontier: Time,
    /// When that frontier was first seen.
    moved: Moment,
    /// When it was last new, or enough for a job.
    sufficed: Moment,
    /// When a job first found it too low.
    awaited: Moment,
    demand: Demand,
    /// How long jobs were last all held up, and when that ended.
    stall: (Duration, Moment),
}

/// What jobs have wanted of a higher frontier than the present one.
#[derive(Default, PartialEq)]
enum Demand {
    #[default]
    None,
    Awaited,
    GivenUp,
}

impl Lag {
    fn see(&mut self, frontier: Time, now: Moment) {
        if frontier != self.frontier {
            let stall = now.since(self.sufficed.max(self.awaited));
            if std::mem::take(&mut self.demand) == Demand::Awaited && stall > self.excused(now) {
                self.stall = (stall, now);
            }
            self.frontier = frontier;
            self.moved = now;
            self.sufficed = now;
        }
    }

    /// How much of a wait for the thread is only the burst that follows a stall. Were that taken for a queue, gateways
    /// would send too few jobs to keep the thread busy through the next.
    pub fn excused(&self, now: Moment) -> Duration {
        let (length, ended) = self.stall;
        length.saturating_sub(now.since(ended) / 2)
    }

    /// Counts a job that starts at `snapshot`.
    pub fn note_start(&mut self, snapshot: Time, frontier: Time, now: Moment) {
        self.see(frontier, now);
        self.starts.add(TRICKLE, now);
        if snapshot <= frontier {
            self.sufficed = now;
        }
    }

    /// Decides for a job that has `waited` so long for a higher frontier.
    pub fn course(&mut self, frontier: Time, waited: Duration, settings: &Settings, now: Moment) -> Course {
        self.see(frontier, now);
        if self.demand == Demand::None {
            self.demand = Demand::Awaited;
            self.awaited = now;
        }
        // A cache leaves a silent relay in half of this.
        let timeout = settings.suspect_after.max(settings.tick * 12);
        // If a frontier stands still and yet serves the other jobs, a ledger is down and this job is one of a few.
        let is_rare = self.sufficed.since(self.moved) >= timeout;
        if self.starts.is_low(TRICKLE, now)
            || is_rare && now.since(self.sufficed) < settings.tick * 2
            || !rules::holds(610)
        {
            // Another machine's frontier is usually ahead by only a moment.
            if waited >= settings.tick * 2 {
                self.demand = Demand::GivenUp;
            }
            if self.demand == Demand::GivenUp { Course::Bypass } else { Course::Wait }
        } else if now.since(self.sufficed) >= timeout {
            Course::Refuse
        } else {
            Course::Wait
        }
    }
}

/// How much of a mutation's wait for the frontier counts as queueing. Relays that cannot keep up with the writes fall
/// ever further behind, until gateways send fewer. A shorter lag may be a slow link, which that would not help.
pub fn queueing(waited: Duration, settings: &Settings) -> Duration {
    waited.saturating_sub(settings.tick * 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The course of a job that has waited for two ticks, at each of these times after the frontier last moved. Until
    /// `busy_until`, a job starts at that frontier in each millisecond.
    fn courses<const N: usize>(busy_until: u64, millis: [u64; N]) -> [Course; N] {
        let (settings, at) = (Settings::default(), |millis| Moment(1000 * millis));
        millis.map(|now| {
            let mut lag = Lag::default();
            for start in 0..=1000 + busy_until.min(now) {
                lag.note_start(Time(1), Time(1 + start.min(1000)), at(start));
            }
            lag.course(Time(1001), settings.tick * 2, &settings, at(1000 + now))
        })
    }

    #[test]
    fn a_busy_executor_waits_for_as_long_as_a_change_of_relay_takes() {
        assert_eq!(courses(20, [40, 250, 400]), [Course::Wait, Course::Wait, Course::Bypass]);
    }

    #[test]
    fn one_job_that_is_ahead_of_all_others_is_not_refused() {
        assert_eq!(courses(1000, [250, 400]), [Course::Wait, Course::Bypass]);
    }

    #[test]
    fn a_stuck_cache_is_bypassed_by_a_trickle_and_the_rest_is_refused() {
        let (mut lag, settings, mut bypassed) = (Lag::default(), Settings::default(), 0);
        for now in (0..10_000).map(|job| Moment(200 * job)) {
            match lag.course(Time(1), settings.tick * 2, &settings, now) {
                Course::Bypass => {
                    bypassed += 1;
                    lag.note_start(Time(2), Time(1), now);
                }
                course => {
                    assert_eq!(course == Course::Refuse, now.since(Moment(0)) >= settings.suspect_after)
                }
            }
        }
        assert!((500..550).contains(&bypassed), "{bypassed}");
    }
}
