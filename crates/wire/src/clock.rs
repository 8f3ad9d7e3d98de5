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
/// It is the date, unless it has been ahead of that. Then it runs slow, so that the lead wears off. A failover gives a lead of some
/// tenths of a second, and those would add up unless each were soon gone, so such a lead wears off at half speed. A lead of over
/// [`MAX_STEP`] may last for days, and slows the clock only by a sixteenth.
#[derive(Default)]
pub struct ClusterClock {
    date: Option<Mark>,
    /// From the highest time that has been shown or heard.
    brief: Slowed<2>,
    /// From a time that was far ahead of the date, while there is one. Failovers add nothing to it.
    lasting: Option<Slowed<16>>,
}

/// A clock that loses one in every `N` microseconds.
#[derive(Clone, Copy, Default)]
struct Slowed<const N: u32>(Mark);

impl<const N: u32> Slowed<N> {
    fn at(self, now: Moment) -> Time {
        let elapsed = now.0.saturating_sub(self.0.moment.0);
        Time(self.0.time.0 + elapsed - elapsed / u64::from(N))
    }

    fn when(self, time: Time) -> Moment {
        self.0.moment + time.since(self.0.time) * N / (N - 1) + Duration::from_micros(1)
    }
}

impl ClusterClock {
    pub fn read(&self, now: Moment) -> Time {
        let others = [self.date.map(|it| it.at(now)), self.lasting.map(|it| it.at(now))];
        others.into_iter().flatten().fold(self.brief.at(now), Time::max)
    }

    /// When it will have reached `time`, if it hears nothing meanwhile.
    pub fn when(&self, time: Time) -> Moment {
        self.brief.when(time).min(self.when_due(time))
    }

    /// When it would have reached `time` without any lead that wears off at half speed.
    pub fn when_due(&self, time: Time) -> Moment {
        let by_date = self.date.map(|date| date.moment + time.since(date.time));
        [by_date, self.lasting.map(|it| it.when(time))].into_iter().flatten().fold(Moment::NEVER, Moment::min)
    }

    /// Takes a time that another node's clock has reached.
    pub fn hear(&mut self, now: Moment, time: Time) {
        if time > self.read(now) && time < Time::MAX {
            self.go_on_from(Mark { time, moment: now });
        }
    }

    /// Takes the date that the controllers give.
    pub fn follow(&mut self, now: Moment, date: Time) {
        let time = self.read(now);
        self.date = Some(Mark { time: date, moment: now });
        self.go_on_from(Mark { time, moment: now });
    }

    fn go_on_from(&mut self, mark: Mark) {
        let is_near = |other: Time| mark.time <= other + MAX_STEP;
        self.brief = Slowed(mark);
        if self.date.is_some_and(|date| is_near(date.at(mark.moment))) {
            self.lasting = None;
        } else if !self.lasting.is_some_and(|it| is_near(it.at(mark.moment))) {
            self.lasting = Some(Slowed(mark));
        }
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
    fn failovers_add_nothing_to_a_lead_of_a_day() {
        let mut clock = ClusterClock::default();
        clock.follow(Moment(0), Time(86_400 * SECOND));
        for now in (0..16).map(|seconds| Moment(seconds * SECOND)) {
            clock.follow(now, Time(now.0));
            clock.hear(now, clock.read(now) + Duration::from_millis(400));
        }
        assert_eq!(clock.read(Moment(16 * SECOND)), Time(86_415 * SECOND));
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
