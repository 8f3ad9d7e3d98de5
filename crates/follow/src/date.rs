//! The date as most controllers give it, so that no single one moves it, and cluster time as that implies it.
//!
//! A pulse may be late, as after this process was frozen. So, as in NTP, it gives only an interval as
//! wide as its round trip, and it moves the date no further than it must to bring that within the interval.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::clock::{ClusterClock, DateBounds, Mark};
use hence_wire::message::control::Pulse;
use hence_wire::{Moment, Peer};

/// Within an interval this narrow, the machine's own wall clock is the best guess at the date.
const NARROW: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct HeardBounds {
    bounds: DateBounds,
    heard: Moment,
    /// Every clock was read after this.
    read_after: Moment,
}

#[derive(Default)]
pub(crate) struct Date {
    votes: BTreeMap<Peer, Mark>,
    median: Option<Mark>,
    clock: ClusterClock,
    /// The bounds whose oldest reading is the newest.
    bounds: Option<HeardBounds>,
}

impl Date {
    /// The last median, carried forward by the monotonic clock.
    pub fn at(&self, now: Moment) -> Option<Time> {
        self.median.map(|median| median.at(now))
    }

    /// Cluster time, once the date is known.
    pub fn time(&self, now: Moment) -> Option<Time> {
        self.median.map(|_| self.clock.read(now))
    }

    /// What most wall clocks show. That is the date, unless they are known to have left it.
    pub fn walls(&self, now: Moment) -> Option<Time> {
        let date = self.at(now)?;
        Some(self.bounds.map_or(date, |it| it.bounds.aged(now.since(it.heard)).nearest(date)))
    }

    /// Bounds on the date, from wall clocks that were all read after `moment`, if there are any yet.
    pub fn bounds_since(&self, moment: Moment, now: Moment) -> Option<DateBounds> {
        let newest = self.bounds.filter(|newest| newest.read_after > moment)?;
        Some(newest.bounds.aged(now.since(newest.heard)))
    }

    /// Takes the date in one controller's pulse, if it has one. Its vote counts for `life`.
    pub fn hear(&mut self, from: Peer, pulse: &Pulse, life: Duration, own_wall: Time, now: Moment) {
        if let Some(bounds) = pulse.date_bounds {
            // A controller whose date is behind may have missed a pause, and then its readings are that much older than it says.
            let latest = Some(pulse.date + now.since(pulse.asked)).filter(|_| pulse.date > Time::ZERO);
            let missed = self.at(now).zip(latest).map_or(Duration::ZERO, |(own, latest)| own.since(latest));
            let read_after = Moment(pulse.asked.0.saturating_sub((bounds.age + missed).as_micros() as u64));
            if self.bounds.is_none_or(|newest| read_after > newest.read_after) {
                // The pulse may be late, so the clocks may have gone on by as much as its round trip.
                let bounds = DateBounds { high: bounds.high + now.since(pulse.asked), ..bounds };
                self.bounds = Some(HeardBounds { bounds, heard: now, read_after });
            }
        }
        self.votes.retain(|&peer, vote| peer != from && now.since(vote.moment) <= life);
        if pulse.date == Time::ZERO {
            return;
        }
        let round_trip = now.since(pulse.asked);
        let (earliest, latest) = (pulse.date, pulse.date + round_trip);
        let mut guesses = self.at(now).into_iter().chain((round_trip < NARROW).then_some(own_wall));
        let time = guesses.find(|guess| (earliest..=latest).contains(guess)).or(self.at(now));
        self.votes.insert(from, Mark { time: time.unwrap_or(earliest).clamp(earliest, latest), moment: now });
        let mut dates: Vec<Time> = self.votes.values().map(|vote| vote.at(now)).collect();
        if dates.len().is_multiple_of(2) {
            // A tie leaves the date where it was.
            dates.extend(self.at(now));
        }
        dates.sort_unstable();
        let time = dates[dates.len() / 2];
        self.median = Some(Mark { time, moment: now });
        self.clock.follow(now, time);
        self.clock.hear(now, pulse.closed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFE: Duration = Duration::from_secs(1);
    const OLD: Time = Time(1_000_000_000);
    const NEW: Time = Time(9_000_000_000);

    fn pulse(date: Time, asked: Moment) -> Pulse {
        Pulse { date, asked, ..Pulse::default() }
    }

    fn after(votes: &[(u64, Time)]) -> Date {
        let mut date = Date::default();
        for &(from, vote) in votes {
            date.hear(Peer::Caller(from), &pulse(vote, Moment(0)), LIFE, Time::ZERO, Moment(0));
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
        date.hear(Peer::Caller(3), &pulse(NEW, later), LIFE, Time::ZERO, later);
        assert_eq!(date.at(later), Some(NEW));
    }

    #[test]
    fn pulses_that_waited_through_a_freeze_do_not_set_the_date_back() {
        let (mut date, thawed) = (after(&[(1, NEW), (2, NEW), (3, NEW)]), Moment(0) + 3 * LIFE);
        (1..=3)
            .for_each(|from| date.hear(Peer::Caller(from), &pulse(NEW, Moment(0)), LIFE, Time::ZERO, thawed));
        assert_eq!(date.at(thawed), Some(NEW + 3 * LIFE));
    }

    #[test]
    fn bounds_from_a_controller_that_has_missed_a_pause_do_not_pass_for_new() {
        let (mut date, later) = (after(&[(1, OLD), (2, OLD), (3, OLD)]), Moment(0) + 9 * LIFE);
        let date_bounds = Some(DateBounds { low: OLD, high: OLD, age: Duration::ZERO });
        date.hear(Peer::Caller(1), &Pulse { date_bounds, ..pulse(OLD, later) }, 10 * LIFE, Time::ZERO, later);
        assert_eq!(date.bounds_since(Moment(0) + LIFE, later), None);
    }

    #[test]
    fn bounds_count_from_their_oldest_reading_however_late_they_arrive() {
        let (mut date, asked, thawed) = (Date::default(), Moment(0) + 3 * LIFE, Moment(0) + 9 * LIFE);
        for (from, age) in [(1, LIFE), (2, 2 * LIFE)] {
            let date_bounds = Some(DateBounds { low: OLD, high: OLD, age });
            date.hear(
                Peer::Caller(from),
                &Pulse { date_bounds, ..pulse(OLD, asked) },
                LIFE,
                Time::ZERO,
                thawed,
            );
        }
        assert_eq!(date.bounds_since(Moment(0) + 2 * LIFE, thawed), None);
        let bounds = date.bounds_since(Moment(0) + LIFE, thawed).unwrap();
        assert_eq!((bounds.low, bounds.high), (OLD, OLD + 6 * LIFE));
    }
}
