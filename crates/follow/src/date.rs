//! The date, as most controllers give it.
//!
//! Each controller gives the median of the wall clocks, but it cannot know how long a heartbeat was on
//! its way. One that has been cut off may therefore go on for a moment with what the clocks showed before
//! they were corrected. Taking the median of the controllers too means that no single one moves the date.
//!
//! A pulse may be late too, as after this process was frozen. So, as in NTP, it gives only an interval as
//! wide as its round trip, and it moves the date no further than it must to bring that within the interval.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use causal::Time;
use wire::message::control::Pulse;
use wire::{Moment, Peer};

/// A date, and when it was heard.
#[derive(Clone, Copy)]
struct Reading {
    date: Time,
    heard: Moment,
}

impl Reading {
    fn at(self, now: Moment) -> Time {
        self.date + now.since(self.heard)
    }
}

#[derive(Default)]
pub(crate) struct Date {
    votes: BTreeMap<Peer, Reading>,
    median: Option<Reading>,
    /// The last span of time throughout which some vote has confirmed the median.
    confirmed: Range<Moment>,
}

impl Date {
    /// The last median, carried forward by the monotonic clock.
    pub fn at(&self, now: Moment) -> Option<Time> {
        self.median.map(|median| median.at(now))
    }

    /// For how long, without a break, controllers that hear most nodes have been giving this date.
    pub fn confirmed_for(&self, now: Moment) -> Duration {
        if now < self.confirmed.end { now.since(self.confirmed.start) } else { Duration::ZERO }
    }

    /// Takes a pulse, which [`Date::hear`] has had, from a controller that hears most nodes. If it agrees with
    /// the median it confirms that for `life`, timed from when it was asked for.
    pub fn confirm(&mut self, pulse: &Pulse, life: Duration, now: Moment) {
        let agrees =
            self.at(now).is_some_and(|date| (pulse.wall - life..pulse.wall + 2 * life).contains(&date));
        if pulse.wall > Time::ZERO && agrees && now < pulse.asked + life {
            let start = if now < self.confirmed.end { self.confirmed.start } else { now };
            self.confirmed = start..self.confirmed.end.max(pulse.asked + life);
        }
    }

    /// Takes the date in one controller's pulse, if it has one. Its vote counts for `life`.
    pub fn hear(&mut self, from: Peer, pulse: &Pulse, life: Duration, now: Moment) {
        self.votes.retain(|&peer, vote| peer != from && now.since(vote.heard) <= life);
        if pulse.wall == Time::ZERO {
            return;
        }
        let latest = pulse.wall + now.since(pulse.asked);
        let date = self.at(now).unwrap_or(pulse.wall).clamp(pulse.wall, latest);
        self.votes.insert(from, Reading { date, heard: now });
        let mut dates: Vec<Time> = self.votes.values().map(|vote| vote.at(now)).collect();
        if dates.len().is_multiple_of(2) {
            // A tie leaves the date where it was.
            dates.extend(self.at(now));
        }
        dates.sort_unstable();
        self.median = Some(Reading { date: dates[dates.len() / 2], heard: now });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFE: Duration = Duration::from_secs(1);
    const OLD: Time = Time(1_000_000_000);
    const NEW: Time = Time(9_000_000_000);

    fn pulse(wall: Time, asked: Moment) -> Pulse {
        Pulse { wall, asked, ..Pulse::default() }
    }

    fn after(votes: &[(u64, Time)]) -> Date {
        let mut date = Date::default();
        for &(from, vote) in votes {
            date.hear(Peer::Caller(from), &pulse(vote, Moment(0)), LIFE, Moment(0));
        }
        date
    }

    #[test]
    fn it_takes_most_controllers_to_move_the_date() {
        assert_eq!(after(&[(1, NEW), (2, NEW), (3, OLD)]).at(Moment(0)), Some(NEW));
        assert_eq!(after(&[(1, NEW), (2, OLD)]).at(Moment(0)), Some(NEW));
        assert_eq!(after(&[(1, OLD), (2, NEW)]).at(Moment(0)), Some(OLD));
        assert_eq!(after(&[(1, OLD), (2, OLD), (3, OLD), (1, NEW), (2, NEW)]).at(Moment(0)), Some(NEW));
    }

    #[test]
    fn a_controller_that_is_silent_or_has_no_date_has_no_vote() {
        assert_eq!(after(&[(1, Time::ZERO)]).at(Moment(0)), None);
        assert_eq!(after(&[(1, OLD), (1, Time::ZERO), (2, NEW)]).at(Moment(0)), Some(NEW));
        let (mut date, later) = (after(&[(1, OLD), (2, OLD)]), Moment(0) + 2 * LIFE);
        date.hear(Peer::Caller(3), &pulse(NEW, later), LIFE, later);
        assert_eq!(date.at(later), Some(NEW));
    }

    #[test]
    fn pulses_that_waited_through_a_freeze_do_not_set_the_date_back() {
        let (mut date, thawed) = (after(&[(1, NEW), (2, NEW), (3, NEW)]), Moment(0) + 3 * LIFE);
        (1..=3).for_each(|from| date.hear(Peer::Caller(from), &pulse(NEW, Moment(0)), LIFE, thawed));
        assert_eq!(date.at(thawed), Some(NEW + 3 * LIFE));
        date.confirm(&pulse(NEW, Moment(0)), LIFE, thawed);
        assert_eq!(date.confirmed_for(thawed + LIFE / 2), Duration::ZERO);
    }

    #[test]
    fn a_fresh_vote_that_is_outvoted_confirms_nothing() {
        let mut date = after(&[(1, OLD), (2, OLD), (3, NEW)]);
        date.confirm(&pulse(NEW, Moment(0)), LIFE, Moment(0));
        assert_eq!(date.confirmed_for(Moment(0) + LIFE / 2), Duration::ZERO);
        date.confirm(&pulse(OLD, Moment(0)), LIFE, Moment(0));
        assert_eq!(date.confirmed_for(Moment(0) + LIFE / 2), LIFE / 2);
        assert_eq!(date.confirmed_for(Moment(0) + LIFE), Duration::ZERO);
    }
}
