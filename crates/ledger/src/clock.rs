//! Cluster time as one node knows it, and a memory of how long things have been taking.

use std::time::Duration;

use causal::Time;
use wire::Moment;

/// A hybrid logical clock. It never reads this machine's wall clock.
///
/// It is the higher of two lines. One is the median of all the wall clocks. The other starts from
/// the highest time heard and runs a sixteenth slow, so a lead that a failover gave it wears off.
#[derive(Default)]
pub struct Clock {
    heard: Reading,
    wall: Option<Reading>,
    /// The median as it would be had it never jumped forward.
    calendar: Option<Reading>,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    at: Moment,
    time: Time,
}

impl Reading {
    fn aged(self, now: Moment) -> Time {
        self.time + now.since(self.at)
    }
}

impl Clock {
    pub fn read(&self, now: Moment) -> Time {
        let elapsed = now.0.saturating_sub(self.heard.at.0);
        let heard = Time(self.heard.time.0 + elapsed - elapsed / 16);
        self.wall.map_or(heard, |wall| heard.max(wall.aged(now)))
    }

    /// When it will have reached `time`, if it hears nothing meanwhile.
    pub fn when(&self, time: Time) -> Moment {
        let by_heard = self.heard.at + time.since(self.heard.time) * 16 / 15 + Duration::from_micros(1);
        self.wall.map_or(by_heard, |wall| by_heard.min(wall.at + time.since(wall.time)))
    }

    pub fn hear(&mut self, now: Moment, time: Time) {
        if time > self.read(now) && time < Time::MAX {
            self.heard = Reading { at: now, time };
        }
    }

    /// Takes the controllers' median of the wall clocks. Zero means that they do not know it.
    pub fn hear_wall(&mut self, now: Moment, time: Time) {
        if time == Time::ZERO || time >= Time::MAX || self.wall.is_some_and(|wall| wall.time == time) {
            return;
        }
        self.heard = Reading { at: now, time: self.read(now) };
        self.wall = Some(Reading { at: now, time });
        if self.calendar(now).is_none_or(|calendar| time < calendar) {
            self.calendar = self.wall;
        }
    }

    /// A date that has surely come, even if most wall clocks have since jumped ahead.
    pub fn calendar(&self, now: Moment) -> Option<Time> {
        self.calendar.map(|calendar| calendar.aged(now))
    }
}

/// The last multiple of `tick` at or before `time`.
pub fn on_tick(time: Time, tick: Duration) -> Time {
    Time(time.0 - time.0 % (tick.as_micros() as u64).max(1))
}

/// Longer than a busy virtual machine stalls.
const VERY_SLOW: Duration = Duration::from_millis(150);

/// How long the last few of something took.
#[derive(Default)]
pub struct Timings([Duration; 5]);

impl Timings {
    pub fn add(&mut self, took: Duration) {
        self.0.rotate_right(1);
        self.0[0] = took;
    }

    pub fn quickest(&self) -> Duration {
        self.0.into_iter().min().unwrap_or_default()
    }

    /// How long the next is likely to take. It takes all of the last few to show that it has become
    /// slow, but only two to show that it has become very slow, as writes cannot wait for more.
    pub fn expected(&self) -> Duration {
        Some(self.0[0].min(self.0[1])).filter(|&both| both > VERY_SLOW).unwrap_or_else(|| self.quickest())
    }

    pub fn slowest(&self) -> Duration {
        self.0.into_iter().max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    #[test]
    fn a_lead_over_the_wall_clocks_wears_off() {
        let mut clock = Clock::default();
        clock.hear_wall(Moment(0), Time(100 * SECOND));
        clock.hear(Moment(0), Time(101 * SECOND));
        assert_eq!(clock.read(Moment(8 * SECOND)), Time(108 * SECOND + SECOND / 2));
        assert_eq!(clock.read(Moment(20 * SECOND)), Time(120 * SECOND));
        for time in (101 * SECOND..130 * SECOND).step_by(77_777).map(Time) {
            assert!(clock.read(clock.when(time)) >= time);
        }
    }

    #[test]
    fn a_median_that_jumps_moves_neither_time_back_nor_the_calendar_on() {
        let mut clock = Clock::default();
        clock.hear_wall(Moment(0), Time(100 * SECOND));
        clock.hear_wall(Moment(SECOND), Time(9000 * SECOND));
        assert_eq!(clock.calendar(Moment(SECOND)), Some(Time(101 * SECOND)));
        clock.hear_wall(Moment(2 * SECOND), Time(102 * SECOND));
        assert_eq!(clock.read(Moment(2 * SECOND)), Time(9001 * SECOND));
    }
}
