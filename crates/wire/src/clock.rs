//! The cluster's one clock, and what nodes tell each other in order to keep it.
//!
//! The controllers give the **date**. It follows the machines' wall clocks, but not through a jump of over [`MAX_STEP`].
//! **Cluster time** is the date, except that it never goes back. Stamps, `ctx.now()`, jobs, timers and expiry all go by it.

use std::time::Duration;

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use crate::Moment;

/// The largest change of the wall clocks that the date follows without an operator's word.
pub const MAX_STEP: Duration = Duration::from_secs(30);

pub fn distance(one: Time, other: Time) -> Duration {
    one.since(other).max(other.since(one))
}

/// Whether two clocks are within [`MAX_STEP`] of each other.
pub fn agree(one: Time, other: Time) -> bool {
    distance(one, other) <= MAX_STEP
}

/// What a clock showed at a moment of this machine's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub time: Time,
    pub moment: Moment,
}

impl Mark {
    /// What that clock shows `now`, if it has only run on.
    pub fn at(self, now: Moment) -> Time {
        self.time + now.since(self.moment)
    }
}

/// What a machine knows of the date, apart from what its wall clock shows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Proof {
    /// Its monotonic clock has run ever since it last heard the date, which is therefore this.
    Counted(Time),
    /// Its wall clock may be believed: NTP has synchronised it, or the node has never known any other date.
    Vouched,
    /// It has booted since it last heard the date, and nothing has checked its wall clock.
    Lacking,
}

/// Where the median of some clocks lies, whatever the machines that have not been heard from show.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DateBounds {
    /// At least half of all clocks have reached this.
    pub low: Time,
    /// At least half of all clocks have not passed this. It is below `low` if they are evenly split.
    pub high: Time,
    /// None of them was read longer ago than this.
    pub age: Duration,
}

impl DateBounds {
    /// The same readings, `elapsed` later.
    pub fn aged(self, elapsed: Duration) -> DateBounds {
        DateBounds { low: self.low + elapsed, high: self.high + elapsed, age: self.age + elapsed }
    }

    /// Of the dates that may be the median, the nearest to `date`.
    pub fn nearest(self, date: Time) -> Time {
        date.clamp(self.low.min(self.high), self.low.max(self.high))
    }
}

/// What one controller knows of the clocks, for `hence clock`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClockStatus {
    /// `None` until it has proof of the date.
    pub date: Option<Time>,
    /// What most wall clocks show. `None` if too few have been heard, or they disagree.
    pub walls: Option<Time>,
}

/// Cluster time, as one node knows it. It reads no wall clock, and **never goes back**.
///
/// It is the higher of two lines. One is the date. The other starts from the highest time that has been shown or heard, and runs
/// slow, so that any lead over the date wears off. A failover gives a lead of some tenths of a second, and those would add up unless
/// each were soon gone, so it runs at half speed. A lead of over [`MAX_STEP`] may last for days, and slows it only by a sixteenth.
#[derive(Default)]
pub struct ClusterClock {
    highest: Mark,
    date: Option<Mark>,
}

impl ClusterClock {
    pub fn read(&self, now: Moment) -> Time {
        let elapsed = now.0.saturating_sub(self.highest.moment.0);
        let slowed = Time(self.highest.time.0 + elapsed - elapsed / u64::from(self.loses_one_in()));
        self.date.map_or(slowed, |date| slowed.max(date.at(now)))
    }

    /// Of so many microseconds, the slow line loses one.
    fn loses_one_in(&self) -> u32 {
        if self.date.is_some_and(|date| agree(date.at(self.highest.moment), self.highest.time)) {
            2
        } else {
            16
        }
    }

    /// When it will have reached `time`, if it hears nothing meanwhile.
    pub fn when(&self, time: Time) -> Moment {
        let parts = self.loses_one_in();
        let slowed = self.highest.moment
            + time.since(self.highest.time) * parts / (parts - 1)
            + Duration::from_micros(1);
        self.date.map_or(slowed, |date| slowed.min(date.moment + time.since(date.time)))
    }

    /// Takes a time that another node's clock has reached.
    pub fn hear(&mut self, now: Moment, time: Time) {
        if time > self.read(now) && time < Time::MAX {
            self.highest = Mark { time, moment: now };
        }
    }

    /// Takes the date that the controllers give.
    pub fn follow(&mut self, now: Moment, date: Time) {
        self.highest = Mark { time: self.read(now), moment: now };
        self.date = Some(Mark { time: date, moment: now });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    #[test]
    fn a_lead_over_the_date_wears_off() {
        let mut clock = ClusterClock::default();
        clock.follow(Moment(0), Time(100 * SECOND));
        clock.hear(Moment(0), Time(101 * SECOND));
        assert_eq!(clock.read(Moment(SECOND)), Time(101 * SECOND + SECOND / 2));
        assert_eq!(clock.read(Moment(3 * SECOND)), Time(103 * SECOND));
        for time in (101 * SECOND..130 * SECOND).step_by(77_777).map(Time) {
            assert!(clock.read(clock.when(time)) >= time);
        }
    }

    #[test]
    fn it_does_not_go_back_with_the_date() {
        let mut clock = ClusterClock::default();
        clock.follow(Moment(0), Time(100 * SECOND));
        clock.follow(Moment(0), Time(99 * SECOND));
        assert_eq!(clock.read(Moment(0)), Time(100 * SECOND));
        assert_eq!(clock.read(Moment(20 * SECOND)), Time(119 * SECOND));
    }
}
