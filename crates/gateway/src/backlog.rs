//! One app's requests that no executor has room for, and when to refuse more.
//!
//! A refusal costs a client far more than a short wait, so a burst or a hiccup is only queued. A
//! long queue that has stood for a second and is not shrinking means too much load. The queue is
//! then kept short by refusing arrivals, which keeps executors busy with requests that are still
//! wanted. Each app has its own, so none can crowd out another.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Moment;

use crate::Ticket;

/// A queue that clients with a fixed number of connections may keep up for as long as they like.
const TOLERATED: usize = 512;
const TOLERATED_WAIT: Duration = Duration::from_millis(1500);
const STANDING: Duration = Duration::from_secs(1);
/// Under overload, arrivals are refused while the head has waited this long.
const OVERLOADED_WAIT: Duration = Duration::from_millis(50);
const STALE: Duration = Duration::from_millis(500);
const TREND: Duration = Duration::from_millis(200);

/// Both for all of an app's requests at one gateway, whether queued or running.
const MAX_REQUESTS: usize = 10_000;
const MAX_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Backlog {
    /// With when each arrived.
    queue: VecDeque<(Ticket, Moment)>,
    requests: usize,
    bytes: usize,
    /// Since when the queue has been longer than is tolerated.
    long_since: Option<Moment>,
    /// Its length a moment ago, and when that was.
    sample: (usize, Moment),
    /// Until then it counts as long, however short, since clients are giving up in it.
    impatient_until: Moment,
    overloaded_until: Moment,
}

impl Backlog {
    /// Counts a request in, unless it is to be refused.
    pub fn admit(&mut self, bytes: usize, now: Moment) -> bool {
        let (length, wait) =
            (self.queue.len(), self.queue.front().map_or(Duration::ZERO, |&(_, arrived)| now.since(arrived)));
        let is_long =
            length >= TOLERATED || wait >= TOLERATED_WAIT || (length > 0 && now < self.impatient_until);
        if !is_long {
            self.long_since = None;
        } else if now.since(self.sample.1) >= TREND {
            if now.since(*self.long_since.get_or_insert(now)) >= STANDING && length >= self.sample.0 {
                self.overloaded_until = now + STANDING;
            }
            self.sample = (length, now);
        }
        let excess = now < self.overloaded_until && (length >= TOLERATED || wait >= OVERLOADED_WAIT);
        if excess {
            self.overloaded_until = now + STANDING;
        }
        let refused = excess || self.requests >= MAX_REQUESTS || self.bytes + bytes > MAX_BYTES;
        if !refused {
            (self.requests, self.bytes) = (self.requests + 1, self.bytes + bytes);
        }
        !refused
    }

    /// Whether a request is left over from before the overload was recognised, and should make way.
    pub fn is_stale(&self, arrived: Moment, now: Moment) -> bool {
        now < self.overloaded_until && now.since(arrived) > STALE
    }

    /// A client has given up on a request that was still queued.
    pub fn outwaited(&mut self, now: Moment) {
        self.impatient_until = now + STANDING / 2;
    }

    /// Counts a request out.
    pub fn release(&mut self, bytes: usize) {
        (self.requests, self.bytes) = (self.requests - 1, self.bytes - bytes);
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

    pub fn front(&self) -> Option<Ticket> {
        self.queue.front().map(|&(ticket, _)| ticket)
    }

    pub fn pop(&mut self) {
        self.queue.pop_front();
    }
}
