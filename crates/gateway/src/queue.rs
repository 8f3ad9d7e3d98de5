//! The one place where calls wait, and the one rule by which they are refused.
//!
//! A stall and an overload both leave a long queue, and a refusal costs a client far more than a wait. So a
//! queue takes everything until it is long *and has kept growing while its bottleneck was busy*. A stall's
//! queue shrinks as soon as answers come, and that of clients who each wait for an answer cannot grow past
//! their number. An overload's does neither, and then it **sheds**: it stays short, and refuses what does not fit.
//!
//! Until it is sure, a queue that grows sends its newest call first ([adaptive LIFO]). So whatever is
//! answered is answered quickly, and the old calls are either refused or served once the excess has passed.
//!
//! [adaptive LIFO]: https://queue.acm.org/detail.cfm?id=2839461

use std::collections::VecDeque;
use std::time::Duration;

use wire::Moment;

use crate::Ticket;

/// A queue does not begin to shed until its oldest call has waited this long.
const LONG_WAIT: Duration = Duration::from_millis(150);
/// Nor until it has reached a new height in this many busy rounds. One stall can look like two or three.
const GROWING_ROUNDS: u32 = 4;
/// That count begins again after this long without one, so that clients who come and go do not add up.
const CALM: Duration = Duration::from_millis(500);
/// While it sheds, no call waits longer than this.
const SHORT_WAIT: Duration = Duration::from_millis(30);
/// A queue goes on shedding for this long after a refusal, so that a lull does not begin it all again.
const SHEDDING_LASTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Queue {
    /// The calls, in order of arrival.
    calls: VecDeque<(Ticket, Moment)>,
    /// The highest backlog since the queue was last empty, and when it was reached.
    highest_backlog: u64,
    /// The same, of this function's calls alone, and how many have left the queue unserved.
    highest_own: u64,
    unserved: u64,
    grew_at: Moment,
    /// Whether that was in the last round, and in how many busy rounds it has risen.
    is_growing: bool,
    growing_rounds: u32,
    shedding_until: Moment,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    fn longest_wait(&self, now: Moment) -> Duration {
        self.calls.front().map_or(Duration::ZERO, |&(_, arrived)| now.since(arrived))
    }

    /// Whether it is shedding and `is_excess`. If so, it goes on shedding.
    fn sheds(&mut self, is_excess: bool, now: Moment) -> bool {
        let sheds = is_excess && now < self.shedding_until;
        if sheds {
            self.shedding_until = now + SHEDDING_LASTS;
        }
        sheds
    }

    /// Whether a call that arrives now is taken. A congested window is served in one or two targets.
    pub fn admits(&mut self, window: f32, now: Moment) -> bool {
        !self.sheds(self.len() >= window as usize, now)
    }

    /// Adds a call. One that is to be sent again keeps its seniority.
    pub fn push(&mut self, ticket: Ticket, arrived: Moment) {
        let place = self.calls.partition_point(|&(_, other)| other <= arrived);
        self.calls.insert(place, (ticket, arrived));
    }

    /// Takes the call that is to be sent next.
    pub fn pop(&mut self, now: Moment) -> Option<Ticket> {
        let is_newest_first =
            self.is_growing && self.growing_rounds > 0 && self.longest_wait(now) > SHORT_WAIT;
        if is_newest_first { self.calls.pop_back() } else { self.calls.pop_front() }.map(|(ticket, _)| ticket)
    }

    /// Takes a call that is to be refused, as it has waited too long for a queue that is shedding.
    pub fn pop_stale(&mut self, now: Moment) -> Option<Ticket> {
        let is_stale = self.sheds(self.longest_wait(now) > SHORT_WAIT, now);
        self.calls.pop_front_if(|_| is_stale).map(|(ticket, _)| ticket)
    }

    /// Drops the calls that have ended some other way.
    pub fn retain(&mut self, is_pending: impl Fn(Ticket) -> bool) {
        self.calls.retain(|&(ticket, _)| is_pending(ticket));
    }

    /// Counts a call that has left unserved, or a queue in which clients give up would never seem to grow.
    pub fn note_unserved(&mut self) {
        self.unserved += 1;
    }

    /// Judges a round. The app's `backlog` must grow too, since clients who wait for their answers may
    /// drift into one function's queue, but cannot make that grow.
    pub fn end_round(&mut self, in_flight: u32, backlog: u64, was_busy: bool, now: Moment) {
        let own = u64::from(in_flight) + self.len() as u64 + self.unserved;
        self.is_growing = backlog > self.highest_backlog && own > self.highest_own;
        if self.is_empty() || now.since(self.grew_at) >= CALM {
            self.growing_rounds = 0;
        }
        if self.is_empty() {
            self.highest_backlog = backlog;
            self.highest_own = own;
        } else if self.is_growing {
            self.highest_backlog = backlog;
            self.highest_own = own;
            self.grew_at = now;
            self.growing_rounds += u32::from(was_busy);
            if self.growing_rounds >= GROWING_ROUNDS && self.longest_wait(now) >= LONG_WAIT {
                self.shedding_until = now + SHEDDING_LASTS;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Moment {
        Moment(millis * 1000)
    }

    /// Returns a queue that has grown in each of ten busy rounds, and whose calls have waited that long.
    fn grown(wait_millis: u64) -> Queue {
        let mut queue = Queue::default();
        for round in 1..=10 {
            let now = 500 + 50 * round;
            queue.retain(|_| false);
            (0..10 * round).for_each(|ticket| queue.push(ticket, at(now - wait_millis)));
            queue.end_round(0, 10 * round, true, at(now));
        }
        queue
    }

    #[test]
    fn a_queue_that_grows_refuses_nothing_while_its_waits_are_short() {
        assert!(grown(100).admits(10.0, at(1000)));
        assert!(!grown(200).admits(10.0, at(1000)));
    }

    #[test]
    fn a_flood_that_returns_after_a_lull_is_refused_at_once_but_a_later_burst_is_not() {
        for (lull, is_admitted) in [(1000, false), (10_000, true)] {
            let (mut queue, now) = (grown(200), at(1000 + lull));
            queue.retain(|_| false);
            queue.end_round(0, 0, false, now);
            (0..10).for_each(|ticket| queue.push(ticket, now));
            assert_eq!(queue.admits(10.0, now), is_admitted);
        }
    }
}
