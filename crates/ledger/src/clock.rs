//! Cluster time as one node knows it, and a memory of how long things have been taking.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;

/// How wrong the median of right clocks can be. Just after an outage, it may have been taken from
/// heartbeats that were this long on the way. A larger change in it is a jump.
pub const MAX_DATE_ERROR: Duration = Duration::from_secs(30);
/// Cluster time follows no date beyond this, in 2094, so that no wall clock can use up the stamps.
const MAX_DATE: Time = Time(Time::MAX.0 / 8 * 7);
/// No failover moves cluster time on by this much at once.
const JUMP: Duration = Duration::from_secs(5);

/// Cluster time, which is a hybrid logical clock, and the date. It never reads this machine's wall clock.
///
/// Cluster time is the higher of two lines. One starts from the highest time heard and runs a
/// sixteenth slow, so a lead that a failover gave it wears off. The other follows the date, but does
/// not jump with it: cluster time could never come back. It takes up a new date only once that has lasted.
#[derive(Default)]
pub struct Clock {
    heard: Reading,
    followed: Option<Reading>,
    /// The median of the wall clocks.
    date: Option<Reading>,
    /// When the date last jumped, or was first heard.
    steady_since: Moment,
    /// The date as it would be had it never jumped forward.
    earliest: Option<Reading>,
    /// When cluster time last jumped, or was first known.
    pub jumped: Moment,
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
        self.followed.map_or(heard, |date| heard.max(date.aged(now)))
    }

    /// When it will have reached `time`, if it hears nothing meanwhile.
    pub fn when(&self, time: Time) -> Moment {
        let by_heard = self.heard.at + time.since(self.heard.time) * 16 / 15 + Duration::from_micros(1);
        self.followed.map_or(by_heard, |date| by_heard.min(date.at + time.since(date.time)))
    }

    pub fn hear(&mut self, now: Moment, time: Time) {
        if time > self.read(now) && time < Time::MAX {
            self.note_any_jump(now, time);
            self.heard = Reading { at: now, time };
            if self.followed.is_none() && self.date(now).is_some_and(|date| agree(date, time)) {
                self.follow_date(now);
            }
        }
    }

    /// Takes the controllers' median of the wall clocks.
    /// Cluster time follows a jump once no other has come for `probation`.
    pub fn hear_date(&mut self, now: Moment, time: Time, probation: Duration) {
        if self.date(now).is_none_or(|expected| !agree(expected, time)) {
            if let Some(expected) = self.date(now) {
                let seconds = (time.0 as i128 - expected.0 as i128) / 1_000_000;
                tracing::warn!("the median of the wall clocks has jumped by {seconds} s");
            }
            self.steady_since = now;
        }
        self.date = Some(Reading { at: now, time });
        self.lower_earliest(now, time);
        if agree(time, self.read(now)) || now.since(self.steady_since) >= probation {
            self.follow_date(now);
        }
    }

    /// A new cluster has no time of its own to keep to, so it takes the first date that it hears.
    pub fn found(&mut self, now: Moment) {
        if self.followed.is_none() {
            self.follow_date(now);
        }
    }

    fn follow_date(&mut self, now: Moment) {
        if let Some(date) = self.date.filter(|date| date.time < MAX_DATE) {
            self.note_any_jump(now, date.aged(now));
            self.heard = Reading { at: now, time: self.read(now) };
            self.followed = Some(date);
        }
    }

    fn note_any_jump(&mut self, now: Moment, to: Time) {
        if to.since(self.read(now)) > JUMP {
            self.jumped = now;
        }
    }

    /// What most wall clocks say, if that is known. It may be wrong, and may jump either way.
    pub fn date(&self, now: Moment) -> Option<Time> {
        self.date.map(|date| date.aged(now))
    }

    /// A date that has surely come, even if the wall clocks have jumped ahead. Only a leader may ask,
    /// as it takes cluster time into account.
    pub fn earliest_date(&mut self, now: Moment) -> Option<Time> {
        self.date?;
        self.lower_earliest(now, self.read(now));
        self.earliest.map(|earliest| earliest.aged(now))
    }

    fn lower_earliest(&mut self, now: Moment, time: Time) {
        if self.earliest.is_none_or(|earliest| time < earliest.aged(now)) {
            self.earliest = Some(Reading { at: now, time });
        }
    }
}

fn agree(one: Time, other: Time) -> bool {
    one.since(other).max(other.since(one)) <= MAX_DATE_ERROR
}

/// The last multiple of `tick` at or before `time`.
pub fn on_tick(time: Time, tick: Duration) -> Time {
    Time(time.0 - time.0 % (tick.as_micros() as u64).max(1))
}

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

    pub fn slowest(&self) -> Duration {
        self.0.into_iter().max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn a_lead_over_the_wall_clocks_wears_off() {
        let mut clock = Clock::default();
        clock.hear_date(Moment(0), Time(100 * SECOND), HOUR);
        clock.hear(Moment(0), Time(101 * SECOND));
        assert_eq!(clock.read(Moment(8 * SECOND)), Time(108 * SECOND + SECOND / 2));
        assert_eq!(clock.read(Moment(20 * SECOND)), Time(120 * SECOND));
        for time in (101 * SECOND..130 * SECOND).step_by(77_777).map(Time) {
            assert!(clock.read(clock.when(time)) >= time);
        }
    }

    #[test]
    fn a_date_that_jumps_moves_neither_cluster_time_nor_the_earliest_date() {
        let mut clock = Clock::default();
        clock.hear_date(Moment(0), Time(100 * SECOND), HOUR);
        clock.found(Moment(0));
        clock.hear_date(Moment(SECOND), Time(9000 * SECOND), HOUR);
        assert_eq!(clock.earliest_date(Moment(SECOND)), Some(Time(101 * SECOND)));
        clock.hear_date(Moment(2 * SECOND), Time(102 * SECOND), HOUR);
        assert_eq!(clock.read(Moment(2 * SECOND)), Time(102 * SECOND));
    }
}
