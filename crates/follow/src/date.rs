//! The date, as most controllers give it.
//!
//! Each controller gives the median of the wall clocks, but it cannot know how long a heartbeat was on
//! its way. One that has been cut off may therefore go on for a moment with what the clocks showed before
//! they were corrected. Taking the median of the controllers too means that no single one moves the date.
//!
//! A pulse may be late too, as after this process was frozen. So, as in NTP, it gives only an interval as
//! wide as its round trip, and it moves the date no further than it must to bring that within the interval.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::message::control::{DateBounds, Jump, Pulse};
use hence_wire::{Moment, Peer};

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

#[derive(Clone, Copy)]
struct HeardBounds {
    bounds: DateBounds,
    heard: Moment,
    /// Every clock was read after this.
    read_after: Moment,
}

#[derive(Default)]
pub(crate) struct Date {
    votes: BTreeMap<Peer, Reading>,
    median: Option<Reading>,
    /// The last median that had not jumped, or that cluster time had taken up.
    settled: Option<Reading>,
    /// The cluster time at which the median left that.
    pub jumped: Option<Time>,
    /// The bounds whose oldest reading is the newest.
    bounds: Option<HeardBounds>,
}

impl Date {
    /// The last median, carried forward by the monotonic clock.
    pub fn at(&self, now: Moment) -> Option<Time> {
        self.median.map(|median| median.at(now))
    }

    pub fn jump(&self, now: Moment) -> Option<Jump> {
        Some(Jump { at: self.jumped?, from: self.settled?.at(now) })
    }

    /// Bounds on the date, from wall clocks that were all read after `moment`, if there are any yet.
    pub fn bounds_since(&self, moment: Moment, now: Moment) -> Option<DateBounds> {
        let newest = self.bounds.filter(|newest| newest.read_after > moment)?;
        Some(newest.bounds.aged(now.since(newest.heard)))
    }

    /// Takes the date in one controller's pulse, if it has one. Its vote counts for `life`.
    pub fn hear(&mut self, from: Peer, pulse: &Pulse, life: Duration, now: Moment) {
        if let Some(bounds) = pulse.date_bounds {
            let read_after = Moment(pulse.asked.0.saturating_sub(bounds.age.as_micros() as u64));
            if self.bounds.is_none_or(|newest| read_after > newest.read_after) {
                // The pulse may be late, so the clocks may have gone on by as much as its round trip.
                let bounds = DateBounds { high: bounds.high + now.since(pulse.asked), ..bounds };
                self.bounds = Some(HeardBounds { bounds, heard: now, read_after });
            }
        }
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
        let median = dates[dates.len() / 2];
        // A pulse that has waited through a freeze tells of a date that has gone on since.
        if let Some(Jump { at, from }) =
            pulse.jump.filter(|_| self.jumped.is_none() && now.since(pulse.asked) < Jump::LEAST / 3)
        {
            (self.settled, self.jumped) = (Some(Reading { date: from, heard: now }), Some(at));
        }
        match self.settled.is_none_or(|settled| agree(median, settled.at(now))) || agree(median, pulse.closed)
        {
            true => (self.settled, self.jumped) = (self.median, None),
            false => self.jumped = self.jumped.or(Some(pulse.closed)),
        }
    }
}

fn agree(one: Time, other: Time) -> bool {
    one.since(other).max(other.since(one)) <= Jump::LEAST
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
    fn a_date_has_jumped_until_it_is_put_back_or_cluster_time_takes_it_up() {
        assert!(after(&[(1, NEW)]).jumped.or(after(&[(1, OLD), (1, NEW), (1, OLD)]).jumped).is_none());
        let mut date = after(&[(1, OLD), (1, NEW), (1, NEW)]);
        assert!(date.jumped.is_some());
        date.hear(Peer::Caller(1), &Pulse { closed: NEW, ..pulse(NEW, Moment(0)) }, LIFE, Moment(0));
        assert!(date.jumped.is_none());
    }

    #[test]
    fn a_role_that_starts_after_a_jump_is_told_of_it_until_it_is_put_back() {
        let (jump, mut date) = (after(&[(1, OLD), (1, NEW)]).jump(Moment(0)), Date::default());
        for (wall, jump, has_jumped) in
            [(NEW, None, false), (NEW, jump, true), (NEW, None, true), (OLD, jump, false), (OLD, jump, false)]
        {
            date.hear(Peer::Caller(1), &Pulse { jump, ..pulse(wall, Moment(0)) }, LIFE, Moment(0));
            assert_eq!(date.jumped.is_some(), has_jumped);
        }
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
    }

    #[test]
    fn bounds_count_from_their_oldest_reading_however_late_they_arrive() {
        let (mut date, asked, thawed) = (Date::default(), Moment(0) + 3 * LIFE, Moment(0) + 9 * LIFE);
        for (from, age) in [(1, LIFE), (2, 2 * LIFE)] {
            let date_bounds = Some(DateBounds { low: OLD, high: OLD, age });
            date.hear(Peer::Caller(from), &Pulse { date_bounds, ..pulse(OLD, asked) }, LIFE, thawed);
        }
        assert_eq!(date.bounds_since(Moment(0) + 2 * LIFE, thawed), None);
        let bounds = date.bounds_since(Moment(0) + LIFE, thawed).unwrap();
        assert_eq!((bounds.low, bounds.high), (OLD, OLD + 6 * LIFE));
    }
}
