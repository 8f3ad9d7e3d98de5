//! One function's calls that there is no room for, and when to refuse more.
//!
//! A refusal costs a client far more than a short wait, so a burst or a hiccup is only queued. A
//! long queue that has stood for a second and is not shrinking means too much load. The queue is
//! then kept short by refusing arrivals, which keeps the bottleneck busy with requests that are
//! still wanted.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Moment;

use crate::Ticket;

/// A queue that clients with a fixed number of connections may keep up for as long as they like.
const TOLERATED: usize = 512;
const TOLERATED_WAIT: Duration = Duration::from_millis(1500);
/// Such a queue does not grow. One that does is too much already at this wait.
const GROWN_WAIT: Duration = Duration::from_millis(150);
const STANDING: Duration = Duration::from_secs(1);
/// Under overload, arrivals are refused while the head has waited this long.
const OVERLOADED_WAIT: Duration = Duration::from_millis(50);
const STALE: Duration = Duration::from_millis(250);
const TREND: Duration = Duration::from_millis(200);

/// Whether queued or running.
const MAX_REQUESTS: usize = 10_000;

#[derive(Default)]
pub struct Backlog {
    /// How long its clients wait. Under overload, a call spends only a small part of it here.
    pub patience: Duration,
    /// With when each arrived.
    queue: VecDeque<(Ticket, Moment)>,
    requests: usize,
    /// Since when calls have had to wait, and how many there were then.
    standing: Option<(Moment, usize)>,
    /// How many there were a moment ago, and when that was.
    sample: (usize, Moment),
    /// Since that moment. If not, this is an outage, which may soon be over.
    has_answered: bool,
    /// Until then it counts as long, however short, since clients are giving up in it.
    impatient_until: Moment,
    overloaded_until: Moment,
}

impl Backlog {
    /// Counts a request in, unless it is to be refused.
    pub fn admit(&mut self, now: Moment) -> bool {
        let (length, wait) =
            (self.queue.len(), self.queue.front().map_or(Duration::ZERO, |&(_, arrived)| now.since(arrived)));
        let is_long =
            length >= TOLERATED || wait >= TOLERATED_WAIT || (length > 0 && now < self.impatient_until);
        if !is_long && wait < OVERLOADED_WAIT {
            self.standing = None;
        } else if now.since(self.sample.1) >= TREND {
            let (since, at_first) = *self.standing.get_or_insert((now, self.requests));
            let is_moving = std::mem::take(&mut self.has_answered);
            let has_grown = is_moving && wait >= GROWN_WAIT && self.requests > at_first + at_first / 2;
            if now.since(since) >= STANDING && (is_long || has_grown) && self.requests >= self.sample.0 {
                self.overloaded_until = now + STANDING;
            }
            self.sample = (self.requests, now);
        }
        let longest_wait = OVERLOADED_WAIT.min(self.patience / 10);
        let excess = now < self.overloaded_until && (length >= TOLERATED || wait >= longest_wait);
        if excess {
            self.overloaded_until = now + STANDING;
        }
        let refused = excess || self.requests >= MAX_REQUESTS;
        if !refused {
            self.requests += 1;
        }
        !refused
    }

    /// Whether a request is left over from before the overload was recognised, and should make way.
    pub fn is_stale(&self, arrived: Moment, now: Moment) -> bool {
        now < self.overloaded_until && now.since(arrived) > STALE.min(self.patience / 2)
    }

    /// A client has given up on a request that was still queued.
    pub fn outwaited(&mut self, now: Moment) {
        self.impatient_until = now + STANDING / 2;
    }

    pub fn answered(&mut self) {
        self.has_answered = true;
    }

    /// Counts a request out.
    pub fn release(&mut self) {
        self.requests -= 1;
    }

    pub fn requests(&self) -> usize {
        self.requests
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// A request that is being placed again keeps its seniority.
    pub fn push(&mut self, ticket: Ticket, arrived: Moment) {
        let place = self.queue.partition_point(|&(_, other)| other <= arrived);
        self.queue.insert(place, (ticket, arrived));
    }

    pub fn front(&self) -> Option<(Ticket, Moment)> {
        self.queue.front().copied()
    }

    pub fn pop(&mut self) {
        self.queue.pop_front();
    }
}
