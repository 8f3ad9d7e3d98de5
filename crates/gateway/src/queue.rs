//! The one place where calls wait, and the one rule by which they are refused.
//!
//! A stall and an overload both leave a long queue, and a refusal costs a client far more than a wait. So a
//! queue takes everything until it is long *and has kept growing while its bottleneck was busy*. A stall's
//! queue shrinks as soon as answers come, and that of clients who each wait for an answer cannot grow past
//! their number. An overload's does neither, and then it **sheds**: it stays short, and refuses what does not fit.
//!
//! Until it is sure, a queue that grows steeply, and again in a busy round, sends its newest call first ([adaptive LIFO]). So
//! whatever is answered is answered quickly, and the old calls are either refused or served once the excess has passed.
//! A mild excess is served in order: calls that were passed over would age at once, and make a short queue look long.
//! A queue that grows by fits may be unsure for long, so a call is passed over only until a steady overload
//! would have had it refused.
//!
//! Shedding alone is a lottery, which some client would lose every time. So calls that have been refused before wait
//! apart, in the order of their first attempts, and every second call that is sent is the most senior of those.
//! [Lapsed](crate::refusals) ones wait apart again, and may have half of the other turns.
//!
//! [adaptive LIFO]: https://queue.acm.org/detail.cfm?id=2839461

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hence_wire::Moment;

use crate::Ticket;
use crate::lane::ROUND;
use crate::retries::Retries;

/// A queue does not begin to shed until one of its calls, served in order, would take this long in all.
const LONG_CALL: Duration = Duration::from_millis(200);
/// Only so much of its time in flight counts, as it may be slow by nature.
const MAX_FLIGHT: Duration = Duration::from_millis(90);
/// That is foretold only once its oldest call has waited this long.
const WARNING_WAIT: Duration = LONG_CALL.saturating_sub(MAX_FLIGHT);
/// The newest call may go first while the oldest has waited this long.
const PASSED_OVER: Range<Duration> = Duration::from_millis(75)..LONG_CALL;
/// Nor until it has reached a new height in this many busy rounds. One stall can look like two or three.
const GROWING_ROUNDS: u32 = 4;
/// That count begins again after this long without one, so that clients who come and go do not add up.
const CALM: Duration = Duration::from_millis(500);
/// Growth is steep if the queue has gained this many calls for each that it has sent. At twice the capacity it gains one.
const STEEP: f64 = 0.7;
/// While it sheds, no call waits longer than this, unless it has [seniority](crate::retries).
pub const SHORT_WAIT: Duration = Duration::from_millis(30);
/// Retries that have been trying for this long get seven turns in eight. Every turn that a later call takes adds to their wait.
const OVERDUE: Duration = Duration::from_secs(2);
/// A queue goes on shedding for this long after a refusal, so that a lull does not begin it all again.
const SHEDDING_LASTS: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
struct Call {
    ticket: Ticket,
    arrived: Moment,
    /// How many had been sent by then.
    sent_before: u64,
}

#[derive(Default)]
pub struct Queue {
    /// The calls, in order of arrival.
    calls: VecDeque<Call>,
    /// The calls that have been refused before.
    retries: Retries,
    lapsed: Retries,
    /// The highest backlog since the queue was last empty, and when it was reached.
    highest_backlog: u64,
    /// The same, of this function's calls alone, and how many have left the queue unserved.
    highest_own: u64,
    unserved: u64,
    grew_at: Moment,
    /// Whether it has risen steeply, and did in the last round, and that was busy; and in how many busy rounds it has risen.
    is_surging: bool,
    growing_rounds: u32,
    /// This function's backlog when that count began, and how many calls had been sent then and have been in all.
    calm_own: u64,
    calm_sent: u64,
    sent: u64,
    /// The longest that calls have lately taken once they were sent.
    flight: Option<Duration>,
    shedding_until: Moment,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.calls.len() + self.retries.len() + self.lapsed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether it refuses what does not fit.
    pub fn is_shedding(&self, now: Moment) -> bool {
        now < self.shedding_until
    }

    pub fn stop_shedding(&mut self) {
        self.shedding_until = Moment(0);
    }

    /// Notes how long an answered call took once it was sent.
    pub fn answered(&mut self, took: Duration) {
        self.flight = self.flight.max(Some(took.min(MAX_FLIGHT)));
    }

    /// Of the calls that have not been refused before.
    pub fn longest_wait(&self, now: Moment) -> Duration {
        self.calls.front().map_or(Duration::ZERO, |call| now.since(call.arrived))
    }

    /// The longest wait after which a call can still be answered in time. Calls in flight may take a little longer than they have.
    fn max_wait(&self) -> Duration {
        LONG_CALL.saturating_sub(self.flight.map_or(MAX_FLIGHT, |it| (it + it / 4).min(MAX_FLIGHT)))
    }

    /// Whether the newest call would wait too long in order. By Little's law, that is the time to send them all at the rate of late.
    fn is_too_full(&self, now: Moment) -> bool {
        let Some(oldest) = self.calls.front() else { return false };
        let sent = (self.sent - oldest.sent_before) as u32;
        now.since(oldest.arrived) * self.len() as u32 >= self.max_wait() * sent
    }

    fn is_long(&self, now: Moment) -> bool {
        let wait = self.longest_wait(now);
        wait >= self.max_wait() || wait >= WARNING_WAIT && self.is_too_full(now)
    }

    /// Begins to shed as soon as a growing queue is long, which is seldom just when a round ends. Chance may
    /// keep an overload's from a new height for one round.
    fn judge(&mut self, now: Moment) {
        let is_growing = self.growing_rounds >= GROWING_ROUNDS && now.since(self.grew_at) < 2 * ROUND;
        if is_growing && self.is_long(now) {
            self.shedding_until = now + SHEDDING_LASTS;
        }
    }

    /// Whether it is shedding and `is_excess`. If so, it goes on shedding.
    fn sheds(&mut self, is_excess: bool, now: Moment) -> bool {
        self.judge(now);
        let sheds = is_excess && self.is_shedding(now);
        if sheds {
            self.shedding_until = now + SHEDDING_LASTS;
        }
        sheds
    }

    /// Whether a call that arrives now is taken. A congested window is served in one or two targets.
    pub fn admits(&mut self, window: f32, now: Moment) -> bool {
        !self.sheds(self.calls.len() >= window as usize, now)
    }

    /// Adds a call. One that is to be sent again keeps its seniority.
    pub fn push(&mut self, ticket: Ticket, arrived: Moment) {
        let place = self.calls.partition_point(|other| other.arrived <= arrived);
        let sent_before = self.calls.get(place).map_or(self.sent, |next| next.sent_before);
        self.calls.insert(place, Call { ticket, arrived, sent_before });
    }

    /// Adds a call that has been refused before. If there is no room, the most junior is soon [excess](Queue::pop_excess).
    pub fn push_retry(&mut self, ticket: Ticket, arrived: Moment, first_attempt: Moment) {
        self.retries.push(ticket, arrived, first_attempt);
    }

    /// The same for one that has lapsed.
    pub fn push_lapsed(&mut self, ticket: Ticket, arrived: Moment, first_attempt: Moment) {
        self.lapsed.push(ticket, arrived, first_attempt);
    }

    /// Takes the call that is to be sent next.
    pub fn pop(&mut self, now: Moment) -> Option<Ticket> {
        self.sent += 1;
        let round = if self.retries.longest_wait(now) < OVERDUE { 4 } else { 16 };
        let in_turn = match self.sent % round {
            0 => None,
            2 => self.lapsed.take(0),
            _ => self.retries.take(0).or_else(|| self.lapsed.take(0)),
        };
        in_turn.or_else(|| self.pop_new(now)).or_else(|| self.retries.take(0)).or_else(|| self.lapsed.take(0))
    }

    fn pop_new(&mut self, now: Moment) -> Option<Ticket> {
        let is_newest_first = self.is_surging
            && self.growing_rounds > 1
            && PASSED_OVER.contains(&self.longest_wait(now))
            && self.is_too_full(now);
        if is_newest_first { self.calls.pop_back() } else { self.calls.pop_front() }.map(|call| call.ticket)
    }

    /// Takes a call that is to be refused, as a queue that is shedding has no room for it or has kept it too long.
    /// The most senior retry is never refused, so it is sure to be sent.
    pub fn pop_excess(&mut self, window: f32, now: Moment) -> Option<Ticket> {
        if self.sheds(self.longest_wait(now) > SHORT_WAIT, now) {
            return self.calls.pop_front().map(|call| call.ticket);
        }
        if let Some(place) = self.lapsed.excess(window, now) {
            return self.sheds(true, now).then(|| self.lapsed.take(place))?;
        }
        let place = self.retries.excess(window, now)?;
        self.sheds(true, now).then(|| self.retries.take(place))?
    }

    /// Drops the calls that have ended some other way.
    pub fn retain(&mut self, is_pending: impl Fn(Ticket) -> bool) {
        self.calls.retain(|call| is_pending(call.ticket));
        self.retries.retain(&is_pending);
        self.lapsed.retain(is_pending);
    }

    /// Counts a call that has left unserved, or a queue in which clients give up would never seem to grow.
    pub fn note_unserved(&mut self) {
        self.unserved += 1;
    }

    /// Judges a round. The app's `backlog` must grow too, since clients who wait for their answers may
    /// drift into one function's queue, but cannot make that grow.
    pub fn end_round(&mut self, in_flight: u32, backlog: u64, was_busy: bool, now: Moment) {
        self.flight = self.flight.map(|it| it - it / 8);
        let own = u64::from(in_flight) + self.len() as u64 + self.unserved;
        let has_grown = backlog > self.highest_backlog && own > self.highest_own;
        let is_steep =
            own.saturating_sub(self.calm_own) as f64 >= STEEP * (self.sent - self.calm_sent) as f64;
        self.is_surging = has_grown && was_busy && is_steep;
        if self.is_empty() || now.since(self.grew_at) >= CALM {
            self.growing_rounds = 0;
            self.calm_own = own;
            self.calm_sent = self.sent;
        }
        if self.is_empty() {
            self.highest_backlog = backlog;
            self.highest_own = own;
            // An overload fills the window first, and the queue grows the faster for the cut that follows.
            if has_grown && was_busy {
                (self.growing_rounds, self.grew_at) = (1, now);
            }
        } else if has_grown {
            self.highest_backlog = backlog;
            self.highest_own = own;
            self.grew_at = now;
            self.growing_rounds += u32::from(was_busy);
            self.judge(now);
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
    fn the_newest_call_goes_first_only_until_the_oldest_has_waited_long() {
        let mut queue = grown(100);
        assert_eq!([queue.pop(at(1000)), queue.pop(at(1150))], [Some(99), Some(0)]);
    }

    #[test]
    fn the_oldest_call_goes_first_unless_the_queue_has_grown_again_in_a_busy_round() {
        for (rounds, first) in [(&[true][..], 0), (&[true, true], 1), (&[true, true, false], 0)] {
            let mut queue = Queue::default();
            queue.end_round(0, 0, false, at(0));
            queue.push(0, at(0));
            for (round, &was_busy) in (1..).zip(rounds) {
                queue.push(1, at(40 * round));
                queue.end_round(0, round, was_busy, at(40 * round));
            }
            assert_eq!(queue.pop(at(120)), Some(first));
        }
    }

    #[test]
    fn a_queue_is_judged_as_soon_as_it_is_long_but_not_once_it_has_stopped_growing() {
        assert!(!grown(140).admits(10.0, at(1010)));
        assert!(grown(40).admits(10.0, at(1110)));
    }

    /// Calls come at 1.6 times the rate at which they leave, as on a step to cold caches, and take up to 50 ms once sent.
    #[test]
    fn a_steady_overload_sheds_while_the_calls_that_it_sends_still_have_time() {
        let (mut queue, mut arrivals) = (Queue::default(), Vec::new());
        for now in (500..1500).step_by(5).map(at) {
            for _ in 0..8 {
                if !queue.admits(1000.0, now) || queue.is_shedding(now) {
                    return;
                }
                queue.push(arrivals.len() as Ticket, now);
                arrivals.push(now);
            }
            for _ in 0..5 {
                let wait = now.since(arrivals[queue.pop(now).unwrap() as usize]);
                assert!(wait <= Duration::from_millis(120), "a call is sent after {wait:?}");
            }
            if now.0 % 50_000 == 0 {
                queue.end_round(0, queue.len() as u64, true, now);
            }
        }
        panic!("it never sheds");
    }

    #[test]
    fn a_mild_excess_is_served_in_order() {
        let mut queue = Queue::default();
        for round in 0..8 {
            let now = at(500 + 50 * round);
            (0..30).for_each(|call| queue.push(30 * round + call, now));
            (0..20).for_each(|call| assert_eq!(queue.pop(now), Some(20 * round + call)));
            queue.end_round(0, 10 * (round + 1), true, now);
        }
    }

    /// Returns an empty queue that is shedding.
    fn shedding() -> Queue {
        let mut queue = grown(200);
        queue.retain(|_| false);
        queue
    }

    #[test]
    fn retries_go_by_seniority_and_take_no_more_than_half_of_the_turns() {
        let mut queue = shedding();
        (0..2).for_each(|ticket| queue.push(ticket, at(1000)));
        [700, 500, 800, 600].into_iter().for_each(|first| queue.push_retry(first, at(1000), at(first)));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop(at(1000)))), [500, 0, 600, 1, 700, 800]);
    }

    #[test]
    fn overdue_retries_take_all_but_a_few_turns() {
        let mut queue = Queue::default();
        for ticket in 0..100 {
            queue.push(ticket, at(5000));
            queue.push_lapsed(100 + ticket, at(5000), at(0));
            queue.push_retry(200 + ticket, at(5000), at(1000));
        }
        let mut turns = [0; 3];
        (0..32).for_each(|_| turns[queue.pop(at(5000)).unwrap() as usize / 100] += 1);
        assert_eq!(turns, [2, 2, 28]);
    }

    #[test]
    fn the_most_junior_retries_make_room_and_only_the_most_senior_waits_long() {
        let mut queue = shedding();
        [700, 500, 800, 600].into_iter().for_each(|first| queue.push_retry(first, at(1000), at(first)));
        let mut excess = |now| Vec::from_iter(std::iter::from_fn(|| queue.pop_excess(2.0, at(now))));
        assert_eq!([excess(1000), excess(2000)], [vec![800, 700], vec![600]]);
    }

    /// Clients that began together and back off alike return together, here while the window is full for 100 ms.
    #[test]
    fn rule_380_retries_that_have_waited_long_are_not_refused_to_make_way_for_later_calls() {
        let mut queue = grown(200);
        // The overload goes on for ten seconds.
        (1..=10).for_each(|second| assert!(!queue.admits(10.0, at(1000 * second))));
        queue.retain(|_| false);
        (1..=3).for_each(|ticket| queue.push_retry(ticket, at(10_000), at(1000 + ticket)));
        queue.push_retry(4, at(10_000), at(9900));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop_excess(10.0, at(10_100)))), [4]);
        queue.push_retry(5, at(10_100), at(9900));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop(at(10_100)))), [1, 2, 3, 5]);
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
