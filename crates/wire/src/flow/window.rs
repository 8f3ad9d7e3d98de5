//! How many requests of one kind may be in flight.
//!
//! Wherever the bottleneck is, the queue at it is in proportion to what is in flight. So after each
//! round the window is multiplied by the target over the measured wait, and a constant is added, as
//! in [FAST TCP]. The bottleneck stays busy with a short queue, and the constant makes senders that
//! share it converge on equal shares. The signal is the time that answers say they *queued*, not how
//! long they took, so a request that is long by nature, or stuck, does not narrow the window.
//!
//! [FAST TCP]: https://doi.org/10.1109/TNET.2006.886335

use std::time::Duration;

use super::{Resource, Wait};
use crate::Moment;

/// A window at rest is this many increments wide, which leaves room for a burst.
const AT_REST: f32 = 16.0;
/// A round ends when a whole window has been answered, or after this long.
const ROUND: Duration = Duration::from_millis(50);
/// A round with no answer lasts longer by the latest wait, up to this.
const MAX_PATIENCE: Duration = Duration::from_millis(500);
/// What a full window gains in a round if some requests are stuck, while others are answered with no
/// queueing. With no answer at all it gains far less, as the requests may be in a long queue.
const PROBE: f32 = 32.0;
/// How long a wait must outlast all cuts before it is put down to distance or slow disks.
const REVIEW: Duration = Duration::from_secs(2);
/// The most by which that may multiply a target.
const MAX_ALLOWANCE: f32 = 8.0;

/// A congestion window, counted in requests. Pressure is a wait as a multiple of its target.
#[derive(Clone, Debug)]
pub struct Window {
    limit: f32,
    /// What is added for each window of answers. No wait narrows the window below twice this.
    increment: f32,
    in_flight: u32,
    round: Round,
    /// Requests that were sent before this moment say nothing about the present limit.
    last_cut: Moment,
    /// Whether the last cut was for a refusal, and no whole window has been answered since.
    was_refused: bool,
    /// What the latest answer waited. A silence no longer than that is the same queue, and is not probed.
    last_wait: Duration,
    /// Multiplies the targets of storage, whose waits are not all queueing.
    allowance: f32,
    review: Review,
}

/// What has happened since the allowance was last reviewed.
#[derive(Clone, Debug, Default)]
struct Review {
    began: Moment,
    widest: f32,
    highest_pressure: f32,
    /// The shortest wait for storage, in targets.
    least_storage_wait: Option<f32>,
}

#[derive(Clone, Debug, Default)]
struct Round {
    began: Moment,
    answers: f32,
    /// The sum of one over each answer's size.
    shares: f32,
    pressure: f32,
    least_pressure: Option<f32>,
    /// Whether a request that was sent since the last cut has waited too long.
    is_congested: bool,
    peak: u32,
}

impl Window {
    /// `increment` sets the window's share of a bottleneck.
    pub fn new(increment: u32, now: Moment) -> Window {
        Window {
            limit: AT_REST * increment as f32,
            increment: increment as f32,
            in_flight: 0,
            round: Round { began: now, ..Round::default() },
            last_cut: Moment(0),
            was_refused: false,
            last_wait: Duration::ZERO,
            allowance: 1.0,
            review: Review { began: now, ..Review::default() },
        }
    }

    /// How many requests may be in flight now.
    pub fn limit(&self) -> u32 {
        self.limit as u32
    }

    /// How many are.
    pub fn in_flight(&self) -> u32 {
        self.in_flight
    }

    /// Whether another request may be sent.
    pub fn has_room(&mut self, now: Moment) -> bool {
        let patience =
            if self.round.answers == 0.0 { self.last_wait.min(MAX_PATIENCE) } else { Duration::ZERO };
        if self.round.answers >= self.limit || now.since(self.round.began) >= ROUND + patience {
            self.end_round(now);
        }
        self.in_flight < self.limit()
    }

    /// Counts a request in.
    pub fn acquire(&mut self) {
        self.in_flight += 1;
        self.round.peak = self.round.peak.max(self.in_flight);
    }

    /// Counts a request out, however it ended.
    pub fn release(&mut self) {
        self.in_flight -= 1;
    }

    /// Takes the wait that an answer reports, and when its request was sent. A request of `size`
    /// two costs twice what an ordinary one may, and earns half the share of a bottleneck.
    pub fn answered(&mut self, wait: Option<Wait>, size: f32, sent: Moment) {
        self.round.shares += 1.0 / size.max(1.0);
        self.round.answers += 1.0;
        self.last_wait = wait.map_or(Duration::ZERO, |wait| wait.time);
        let Some(wait) = wait else { return };
        let is_storage = wait.resource != Resource::Cpu;
        let pressure = wait.pressure() / if is_storage { self.allowance } else { 1.0 };
        // The cap keeps a few very long waits from outweighing the rest. It is lower for commits, since
        // narrowing the window for one slow ledger would hold up the writes of all the others.
        self.round.pressure += pressure.min(if wait.resource == Resource::Commits { 2.0 } else { 8.0 });
        keep_least(&mut self.round.least_pressure, pressure);
        self.round.is_congested |= pressure > 1.0 && sent >= self.last_cut;
        if is_storage {
            keep_least(&mut self.review.least_storage_wait, wait.pressure());
        }
    }

    /// A request that was sent at that moment has been refused as overloaded.
    pub fn refused(&mut self, sent: Moment, now: Moment) {
        if sent >= self.last_cut {
            self.limit = (self.limit.min(self.in_flight as f32) / 2.0).max(1.0);
            self.last_cut = now;
            self.was_refused = true;
        }
    }

    /// Says that its waits are known to be a queue of others' making, and so earn no allowance.
    pub fn give_way(&mut self) {
        self.review.least_storage_wait = Some(0.0);
    }

    fn end_round(&mut self, now: Moment) {
        let next = Round { began: now, peak: self.in_flight, ..Round::default() };
        let Round { answers, shares, pressure, least_pressure, is_congested, peak, .. } =
            std::mem::replace(&mut self.round, next);
        let mean = pressure / answers.max(1.0);
        let turned_over = (answers / self.limit).min(1.0);
        let increment = self.increment * shares / answers.max(1.0);
        let gain = increment * turned_over;
        if mean <= 1.0 {
            let is_stuck = turned_over < 1.0 && peak >= self.limit() && !self.was_refused;
            if is_stuck {
                self.limit += if answers > 0.0 { PROBE } else { self.increment / 4.0 };
            }
            self.limit += gain + answers.min(self.limit) * (1.0 / mean - 1.0).min(1.0);
        } else if is_congested {
            // It is halved at most, as a stall leaves a few long waits behind. But if even the quickest
            // answer waited many targets, the queue is at least that long.
            let cut = self.limit / mean.min(2.0).max(least_pressure.unwrap_or(0.0)) + gain;
            self.limit = cut.max(self.limit.min(2.0 * increment));
            self.last_cut = now;
        }
        self.limit = self.limit.clamp(1.0, (AT_REST * self.increment).max(2.0 * peak as f32));
        self.was_refused &= turned_over < 1.0 && peak > 0;
        self.review_allowance(mean, now);
    }

    /// A wait for storage that the narrowest window does not shorten is not a queue of our making.
    fn review_allowance(&mut self, pressure: f32, now: Moment) {
        let review = &mut self.review;
        review.widest = review.widest.max(self.limit);
        review.highest_pressure = review.highest_pressure.max(pressure);
        if now.since(review.began) >= REVIEW {
            if review.widest <= 4.0 * self.increment {
                self.allowance = (1.0 + review.least_storage_wait.unwrap_or(0.0)).min(MAX_ALLOWANCE);
            } else if review.highest_pressure < 0.5 {
                self.allowance = (self.allowance / 2.0).max(1.0);
            }
            *review = Review { began: now, ..Review::default() };
        }
    }
}

fn keep_least(least: &mut Option<f32>, value: f32) {
    *least = Some(least.map_or(value, |least| least.min(value)));
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Senders that always have more to send share a server that takes 100 µs for a request, and is
    /// `distance` µs away. Returns what each had answered in the last second, and the last pressure.
    fn share(increments: &[u32], distance: u64, seconds: u64) -> (Vec<u32>, f32) {
        let mut windows: Vec<_> = increments.iter().map(|&it| Window::new(it, Moment(0))).collect();
        let (mut answered, mut pressure) = (vec![0; windows.len()], 0.0);
        let (mut in_flight, mut free) = (VecDeque::<(u64, u64, usize)>::new(), 0);
        for now in (0..seconds * 1_000_000).step_by(100) {
            while let Some((done, sent, sender)) = in_flight.pop_front_if(|(done, ..)| *done <= now) {
                let time = Duration::from_micros(done - sent);
                let wait = Wait { node: ([0; 4], 0).into(), resource: Resource::Reads, time };
                pressure = wait.pressure();
                windows[sender].answered(Some(wait), 1.0, Moment(sent));
                windows[sender].release();
                answered[sender] += u32::from(now >= (seconds - 1) * 1_000_000);
            }
            for (sender, window) in windows.iter_mut().enumerate() {
                while window.has_room(Moment(now)) {
                    window.acquire();
                    free = free.max(now) + 100;
                    in_flight.push_back((free + distance, now, sender));
                }
            }
        }
        (answered, pressure)
    }

    #[test]
    fn a_bottleneck_is_kept_busy_with_a_short_queue_and_shared_evenly() {
        let (answered, pressure) = share(&[4; 4], 0, 5);
        assert!(answered.iter().all(|count| (2200..2800).contains(count)), "{answered:?}");
        assert!(answered.iter().sum::<u32>() > 9900 && pressure < 1.5, "{pressure}");
    }

    #[test]
    fn distance_is_not_taken_for_a_queue_for_ever() {
        let (answered, _) = share(&[4], 25_000, 10);
        assert!(answered[0] > 9900, "{answered:?}");
    }

    #[test]
    fn a_silence_that_the_last_wait_explains_does_not_widen_the_window() {
        let mut window = Window::new(4, Moment(0));
        (0..64).for_each(|_| window.acquire());
        let time = Duration::from_millis(400);
        window.answered(
            Some(Wait { node: ([0; 4], 0).into(), resource: Resource::Reads, time }),
            1.0,
            Moment(0),
        );
        let mut limit_by = |millis: std::ops::Range<u64>| {
            millis.for_each(|millis| _ = window.has_room(Moment(millis * 1000)));
            window.limit()
        };
        let cut = limit_by(0..60);
        assert_eq!(limit_by(60..450), cut);
        assert!(limit_by(450..1000) > cut);
    }

    #[test]
    fn refusals_of_one_window_halve_it_once() {
        let mut window = Window::new(4, Moment(0));
        (0..60).for_each(|_| window.acquire());
        (0..10).for_each(|_| window.refused(Moment(1), Moment(2)));
        assert_eq!(window.limit(), 30);
    }
}
