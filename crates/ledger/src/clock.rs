//! Cluster time as one node knows it, and a memory of how long things have been taking.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::clock::{ClusterClock, Mark};

/// No failover moves cluster time on by this much at once.
const JUMP: Duration = Duration::from_secs(5);
/// No failover takes cluster time further ahead of the date than this. A new leader waits instead (rule 1011).
const MAX_LEAD: Duration = Duration::from_millis(750);

/// Cluster time, which stamps are taken from, and the wall clocks, by which clients may date their keys.
#[derive(Default)]
pub struct Clock {
    time: ClusterClock,
    /// The median of the wall clocks.
    walls: Option<Mark>,
    /// The same, as it would be had it never jumped forward.
    earliest: Option<Mark>,
    /// When cluster time last jumped, or was first known.
    pub jumped: Moment,
}

impl Clock {
    pub fn read(&self, now: Moment) -> Time {
        self.time.read(now)
    }

    /// When it will have reached `time`, if it hears nothing meanwhile.
    pub fn when(&self, time: Time) -> Moment {
        self.time.when(time)
    }

    /// How far it will move on in so long, if it hears nothing meanwhile.
    pub fn advance_in(&self, span: Duration, now: Moment) -> Duration {
        self.read(now + span).since(self.read(now))
    }

    /// When it may be moved on to `time`, where a new leader starts, without leading the date by over [`MAX_LEAD`].
    pub fn when_near(&self, time: Time) -> Moment {
        self.time.when(time).min(self.time.when_due(time - MAX_LEAD))
    }

    pub fn hear(&mut self, now: Moment, time: Time) {
        self.note_any_jump(now, time);
        self.time.hear(now, time);
    }

    /// Takes the controllers' date, and their median of the wall clocks.
    pub fn hear_date(&mut self, now: Moment, date: Time, walls: Time) {
        self.note_any_jump(now, date);
        self.time.follow(now, date);
        self.walls = Some(Mark { time: walls, moment: now });
        self.lower_earliest(now, walls);
    }

    fn note_any_jump(&mut self, now: Moment, to: Time) {
        if to > self.read(now) + JUMP && to < Time::MAX {
            self.jumped = now;
        }
    }

    /// What most wall clocks say, if that is known. It may be wrong, and may jump either way.
    pub fn date(&self, now: Moment) -> Option<Time> {
        self.walls.map(|walls| walls.at(now))
    }

    /// A date that has surely come, even if the wall clocks have jumped ahead.
    pub fn earliest_date(&mut self, now: Moment) -> Option<Time> {
        self.walls?;
        self.lower_earliest(now, self.read(now));
        self.earliest.map(|earliest| earliest.at(now))
    }

    fn lower_earliest(&mut self, now: Moment, time: Time) {
        if self.earliest.is_none_or(|earliest| time < earliest.at(now)) {
            self.earliest = Some(Mark { time, moment: now });
        }
    }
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
